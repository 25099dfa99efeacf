//! Headless Chromium, driven through `chromedriver`. Both are Debian packages.
//!
//! With `COUNTDOWN_SCREENSHOTS=FOLDER`, the tests save pictures of the pages there.

use std::fs::{self, File};
use std::path::Path;

use serde_json::{Value, json};

use crate::common::{Process, Ran, Sandbox, eventually};

/// One window. It downloads to `downloads`, and can reach only loopback. `plain.test` is a name for
/// that in which it sees no secure origin.
pub struct Chromium<'a> {
    sandbox: &'a Sandbox,
    session: String,
    _driver: Process,
}

impl<'a> Chromium<'a> {
    pub fn start(sandbox: &'a Sandbox) -> Self {
        let (_driver, port) = eventually("chromedriver gets a port", || start_driver(sandbox));
        let args = [
            "--headless",
            // CI runs as root, for which Chromium has no sandbox.
            "--no-sandbox",
            "--disable-dev-shm-usage",
            // By default it depends on the free disk.
            "--disk-cache-size=320000000",
            "--no-proxy-server",
            "--host-resolver-rules=MAP plain.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.*",
            &format!("--user-data-dir={}", sandbox.path("profile").display()),
        ];
        let prefs = json!({"download.default_directory": sandbox.path("downloads")});
        let options = json!({"args": args, "prefs": prefs});
        let wanted = json!({"acceptInsecureCerts": true, "goog:chromeOptions": options});
        let mut it = Self { sandbox, session: format!("http://127.0.0.1:{port}/session"), _driver };
        let begun = it.call("", json!({"capabilities": {"alwaysMatch": wanted}}));
        it.session += &format!("/{}", begun["sessionId"].as_str().unwrap());
        it.resize(1_200, 900, false);
        it
    }

    pub fn open(&self, url: &str) {
        self.call("/url", json!({"url": url}));
    }

    pub fn resize(&self, width: u32, height: u32, is_phone: bool) {
        let screen =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": is_phone});
        self.emulate("setDeviceMetricsOverride", screen);
    }

    pub fn prefer_dark(&self) {
        let features = [json!({"name": "prefers-color-scheme", "value": "dark"})];
        self.emulate("setEmulatedMedia", json!({"features": features}));
    }

    /// With the mouse, so it fails if the element is hidden or covered.
    #[track_caller]
    pub fn click(&self, selector: &str) {
        self.call_on(selector, "click", json!({}));
    }

    /// Runs JavaScript that needs a click before it. A real click counts for only five seconds.
    pub fn as_if_clicked(&self, expression: &str) {
        let params = json!({"expression": expression, "userGesture": true, "awaitPromise": true});
        self.call("/goog/cdp/execute", json!({"cmd": "Runtime.evaluate", "params": params}));
    }

    /// As in the dialogue of a file input.
    pub fn choose(&self, selector: &str, path: &Path) {
        self.call_on(selector, "value", json!({"text": path}));
    }

    /// As from a file manager.
    pub fn drop_in(&self, paths: &[&Path]) {
        let data = json!({"items": [], "files": paths, "dragOperationsMask": 1});
        for step in ["dragEnter", "dragOver", "drop"] {
            let params = json!({"type": step, "x": 600, "y": 300, "data": data});
            self.call(
                "/goog/cdp/execute",
                json!({"cmd": "Input.dispatchDragEvent", "params": params}),
            );
        }
    }

    #[track_caller]
    fn call_on(&self, selector: &str, action: &str, body: Value) {
        let found = self.find(selector);
        let id = found.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.call(&format!("/element/{id}/{action}"), body);
    }

    /// Twice at one point of the window, whatever is there the second time.
    pub fn double_click(&self, selector: &str) {
        self.eval(&format!("$({}).scrollIntoView({{block: 'center'}})", json!(selector)));
        let aim = json!({"type": "pointerMove", "origin": self.find(selector), "x": 0, "y": 0});
        let [down, up] = ["pointerDown", "pointerUp"].map(|it| json!({"type": it, "button": 0}));
        self.act("pointer", json!([aim, down, up, down, up]));
    }

    pub fn press(&self, key: char) {
        self.act("key", json!(["keyDown", "keyUp"].map(|it| json!({"type": it, "value": key}))));
    }

    pub fn back(&self) {
        self.call("/back", json!({}));
    }

    /// The present tab is hidden meanwhile.
    pub fn in_another_tab(&self, work: impl FnOnce()) {
        let first = self.request("GET", "/window", "");
        let other = self.call("/window/new", json!({"type": "tab"}));
        self.call("/window", json!({"handle": other["handle"]}));
        work();
        self.call("/window", json!({"handle": first}));
    }

    /// The value of a JavaScript expression, in which `$` finds an element and `$$` all.
    #[track_caller]
    pub fn eval(&self, expression: &str) -> Value {
        let script = format!(
            "const $$ = (it) => [...document.querySelectorAll(it)], $ = (it) => $$(it)[0]; \
             return {expression}"
        );
        self.call("/execute/sync", json!({"script": script, "args": []}))
    }

    #[track_caller]
    pub fn wait_until(&self, condition: &str) {
        eventually(condition, || (self.eval(condition) == true).then_some(()));
    }

    #[track_caller]
    pub fn wait_for_text(&self, text: &str) {
        self.wait_until(&format!("document.body.innerText.includes({})", json!(text)));
    }

    pub fn screenshot(&self, name: &str) {
        let Some(folder) = std::env::var_os("COUNTDOWN_SCREENSHOTS") else { return };
        let encoded = self.request("GET", "/screenshot", "");
        let png = Ran::of(
            self.sandbox
                .command("sh")
                .args(["-c", "base64 -d >\"$0\".png"])
                .arg(Path::new(&folder).join(name)),
            encoded.as_str().unwrap(),
        );
        assert_eq!(png.code, 0, "{}", png.stderr);
    }

    #[track_caller]
    fn find(&self, selector: &str) -> Value {
        self.call("/element", json!({"using": "css selector", "value": selector}))
    }

    fn act(&self, device: &str, actions: Value) {
        self.call(
            "/actions",
            json!({"actions": [{"type": device, "id": device, "actions": actions}]}),
        );
    }

    fn emulate(&self, method: &str, params: Value) {
        self.call(
            "/goog/cdp/execute",
            json!({"cmd": format!("Emulation.{method}"), "params": params}),
        );
    }

    #[track_caller]
    fn call(&self, path: &str, body: Value) -> Value {
        let value = self.request("POST", path, &body.to_string());
        assert!(value.get("error").is_none(), "{path} {body}: {}", value["message"]);
        value
    }

    fn request(&self, method: &str, path: &str, body: &str) -> Value {
        let mut curl = self.sandbox.command("curl");
        curl.args([
            "-qs",
            "--noproxy",
            "*",
            "-X",
            method,
            "-d",
            body,
            &format!("{}{path}", self.session),
        ]);
        let reply = serde_json::from_slice(&Ran::of(&mut curl, "").stdout);
        reply.unwrap_or(json!({"value": {"error": "", "message": "no reply"}}))["value"].take()
    }
}

impl Drop for Chromium<'_> {
    fn drop(&mut self) {
        self.request("DELETE", "", "");
    }
}

/// `None` if it lost its port: it picks one that is free in IPv6, and needs the same in IPv4.
fn start_driver(sandbox: &Sandbox) -> Option<(Process, u16)> {
    let log = sandbox.path("chromedriver.log");
    let mut command = sandbox.command("chromedriver");
    command.arg("--port=0").env("HOME", sandbox.path("")).stdout(File::create(&log).unwrap());
    let driver = Process::spawn(&mut command);
    let port = eventually("chromedriver listens", || {
        let log = fs::read_to_string(&log).ok()?;
        if log.contains("port not available") {
            return Some(None);
        }
        log.split_once("successfully on port ")?.1.split_once('.')?.0.parse().ok().map(Some)
    })?;
    Some((driver, port))
}
