// Plays files in the page, and says why when something fails. The page's links work without it.

const STATUS_INTERVAL_MS = 2000;
// A portal that is suspended or cut off refuses nothing. After this long it is taken to be out of reach.
const SILENCE_MS = 4000;
// A browser opens six connections to a host. With more downloads than this, a question may be queued.
const MAX_DOWNLOADS_BESIDE_A_QUESTION = 4;
// A new list costs the link a read. So a page that nobody uses fetches only this many, and then offers one.
const UNASKED_LISTS = 3;
const UNPLAYABLE = {
  title: "This browser cannot show that file",
  advice: "Download it, and open it with another program.",
};
const NO_PICTURE = { ...UNPLAYABLE, advice: `${UNPLAYABLE.advice} Or click it again for its sound alone.` };
const INTERRUPTED = { title: "The connection was lost", advice: "Try again in a minute.", may_pass: true };
const UNFINISHED = { title: "A download was interrupted", advice: "If it has not finished, start it again." };
const OUTDATED = { title: "That file has been replaced or removed", advice: "The list shows what is there now." };
const JSON_REPLY = { accept: "application/json" };

const [main, stage, notice, left] =
  ["main", "#stage", "#notice", "#left"].map((it) => document.querySelector(it));
const screen = stage.firstElementChild;

// The words for a link that serves nothing now.
let refusal = null;
// The latest failure of one file: its `words`, `name` and `url`, and how to `recover` once that is served again.
let failure = null;
// The row whose file is on the stage.
let shown = null;
// The downloads that have not ended, by the numbers in their URLs.
const downloads = new Map();
// The addresses of the downloads that have failed, and were not begun again.
const failed = new Set();
// The title of the notice that the viewer has closed, for as long as it holds.
let dismissed = null;
let unaskedLists = 0;
// Questions about the status are numbered, as an old answer may arrive after a newer one.
let [asked, answered] = [0, 0];

function showNotice() {
  const words = refusal ?? failure?.words;
  const texts = [words?.title, refusal ? "" : failure?.name, words?.advice].map((it) => it ?? "");
  if (dismissed !== words?.title) dismissed = null;
  notice.hidden = !words || dismissed !== null;
  // A screen reader announces every change.
  [...notice.querySelectorAll("p > *")].forEach((part, place) => {
    if (part.textContent !== texts[place]) part.textContent = texts[place];
  });
  // Nothing shows over a full screen. A movie first plays what it has.
  if (!notice.hidden && document.fullscreenElement && isStarved()) document.exitFullscreen();
}

// It runs whenever the notice or the stage changes its size.
function uncoverControls() {
  main.style.setProperty("--notice", `${notice.offsetHeight}px`);
  const [own, cover] = [stage, notice].map((it) => it.getBoundingClientRect());
  if (!notice.hidden && own.bottom > cover.top && own.top < innerHeight) stage.scrollIntoView({ block: "end" });
}

// Whether the player has stopped for want of bytes.
function isStarved() {
  const player = screen.firstChild;
  return Boolean(player?.error) || player?.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
}

// Gives `parent` a last child with this tag and text, or takes that away.
function label(parent, tag, text) {
  const old = parent.querySelector(tag);
  if ((old?.textContent ?? "") === text) return;
  old?.remove();
  if (text) parent.append(Object.assign(document.createElement(tag), { textContent: text }));
}

// Says of each row whether it costs more than the `reads` that are left, and whether its download has failed.
function labelRows(reads) {
  for (const row of main.querySelectorAll("li")) {
    const [anchor, details] = [row.querySelector("a"), row.querySelector("small")];
    if (reads !== undefined) label(details, "em", row.dataset.reads > reads ? "More than this link has left" : "");
    label(details, "mark", failed.has(anchor.href) ? "Download failed" : "");
  }
  const sums = main.querySelector("#save-sums");
  if (sums) label(sums, "mark", failed.has(sums.href) ? "Failed" : "");
}

function setFailure(latest) {
  failure = latest;
  showNotice();
}

function close() {
  // A player that is only taken off the page would go on fetching, and the link would pay.
  screen.firstChild?.removeAttribute("src");
  screen.firstChild?.load?.();
  const hadFocus = stage.contains(document.activeElement);
  screen.replaceChildren();
  stage.hidden = true;
  main.append(stage);
  shown?.removeAttribute("aria-current");
  if (hadFocus) shown?.focus();
  main.querySelector("li[data-gone]")?.remove();
  shown = null;
}

// A revocation is final. The browser may still hold a whole movie, so the page itself must refuse it.
function hasEnded() {
  return main.classList.contains("ended");
}

// Shows the link's present state, and that of its downloads. Asking is free.
async function checkLink(options = "") {
  const [question, numbers] = [++asked, [...downloads.keys()]];
  let status = { refusal: INTERRUPTED };
  let isDenied = false;
  const watch = setInterval(() => question > answered && noteSilence(), SILENCE_MS);
  try {
    const reply = await fetch(`${main.dataset.home}?status=${numbers}${options}`, { headers: JSON_REPLY });
    status = await reply.json();
    isDenied = reply.headers.get("countdown-outcome") === "denied";
  } catch {
    // The portal is out of reach.
  }
  clearInterval(watch);
  if (hasEnded()) return { refusal };
  if (question < answered && !isDenied) return status;
  answered = question;
  left.textContent = status.left ?? left.textContent;
  left.hidden = isDenied;
  main.classList.toggle("ended", isDenied);
  if (isDenied) close();
  if (isDenied || status.downloads) {
    numbers.forEach((number, place) => noteDownload(number, status.downloads?.[place], status.run));
  }
  main.dataset.run = status.run ?? main.dataset.run;
  refusal = status.refusal;
  labelRows(status.reads);
  showNotice();
  return status;
}

// It is told only to a viewer that waits for something. The next answer ends it.
function noteSilence() {
  const isWaiting = isStarved() || main.querySelector("[aria-busy]:not([hidden])");
  if (hasEnded() || !isWaiting || downloads.size > MAX_DOWNLOADS_BESIDE_A_QUESTION) return;
  refusal = INTERRUPTED;
  showNotice();
}

// `progress` is missing until the request has reached the portal, and after the portal's restart.
function noteDownload(number, progress, run) {
  const download = downloads.get(number);
  if (!download || (!progress && run === download.run)) return;
  download.run = run;
  const { address, name, url, busy } = download;
  const words = progress ? progress.refusal : UNFINISHED;
  if (words || progress.started || progress.ended) busy.removeAttribute("aria-busy");
  if (!progress || progress.ended) downloads.delete(number);
  // The browser may have tried again by itself, and been served.
  if (!words) return void failed.delete(address);
  if (failed.has(address)) return;
  failed.add(address);
  setFailure({ words, name, url, recover: () => setFailure({ words: UNFINISHED, name }) });
}

// A player does not tell the reply's status, so one byte is asked for again. A refusal is free.
async function checkFile(url) {
  try {
    const headers = { ...JSON_REPLY, range: "bytes=0-0", "if-match": "*" };
    const reply = await fetch(url, { headers, cache: "no-store" });
    return reply.ok ? null : (await reply.json()).refusal;
  } catch {
    return INTERRUPTED;
  }
}

async function checkFailure() {
  const checked = failure;
  if (refusal || !checked?.words.may_pass || checked.isBeingChecked) return;
  checked.isBeingChecked = true;
  const words = await checkFile(checked.url);
  if (failure !== checked) return;
  setFailure(words && { ...checked, words, isBeingChecked: false });
  if (!words) checked.recover?.();
}

function isListed(version) {
  return !version || version <= Number(main.dataset.version);
}

// Shows the newest version's list, or gives the words for why not. Calls that overlap share one request.
let listing = null;
function listAgain() {
  return (listing ??= replaceList().finally(() => (listing = null)));
}

async function replaceList() {
  let text;
  try {
    const reply = await fetch(location.href, { headers: JSON_REPLY });
    if (!reply.ok) return (await reply.json()).refusal;
    text = await reply.text();
  } catch {
    return INTERRUPTED;
  }
  const page = new DOMParser().parseFromString(text, "text/html").querySelector("main[data-version]");
  if (!page) return INTERRUPTED;
  main.dataset.version = page.dataset.version;
  const [focused, showsSums] = [document.activeElement, main.querySelector("#sums:checked")];
  for (const part of [".summary", ".pages", "footer"]) main.querySelector(part).replaceWith(page.querySelector(part));
  if (showsSums) main.querySelector("#sums")?.click();
  // The row that holds the stage stays, so that its player goes on.
  const [list, kept] = [main.querySelector("ul"), shown?.closest("li")];
  const rows = [...page.querySelectorAll("li")];
  const place = rows.findIndex((row) => row.querySelector("a").getAttribute("href") === shown?.getAttribute("href"));
  [...list.children].filter((it) => it !== kept).forEach((it) => it.remove());
  kept?.toggleAttribute("data-gone", place < 0);
  if (place >= 0) {
    [...kept.children].filter((it) => it !== stage).forEach((it) => it.remove());
    stage.before(...rows[place].children);
    kept.dataset.reads = rows[place].dataset.reads;
    shown = kept.querySelector("a");
    shown.setAttribute("aria-current", "true");
    list.prepend(...rows.slice(0, place));
  }
  list.append(...rows.slice(place + 1));
  if (!focused.isConnected) successorOf(focused)?.focus({ preventScroll: true });
  labelRows();
  registerWorker();
  await closeIfOutdated(rows[place] && listedHash(shown));
}

// A player never stays under the checksum of other bytes. A file with none `listed` may be on another page.
async function closeIfOutdated(listed) {
  const player = screen.firstChild;
  if (!player?.src) return;
  const hash = listed ?? (await hashOf(shown.href));
  if (!player.isConnected || player.src.endsWith(`?hash=${hash}`)) return;
  setFailure({ words: OUTDATED, name: player.alt });
  close();
}

// What has taken the place of an anchor of an earlier list.
function successorOf(anchor) {
  return [...main.querySelectorAll("a")].find((it) => it.href === anchor.href && it.className === anchor.className);
}

// The anchor in the newest version, which the list then shows. The old one if the file is gone.
async function newest(anchor) {
  if (!isListed((await checkLink("&version")).version)) await listAgain();
  const found = successorOf(anchor);
  if (!found) anchor.closest("li")?.querySelector("code")?.remove();
  return found ?? anchor;
}

// Keeps the list of a link that follows its share in step with `version`, or says that it is behind.
// It spends none of the `reads` that the listed files need.
async function follow({ version, reads }) {
  if (isListed(version)) return;
  const needed = [...main.querySelectorAll("li")].reduce((sum, row) => sum + Number(row.dataset.reads), 0);
  if (!document.hidden && reads > needed && unaskedLists++ < UNASKED_LISTS) await listAgain();
  const isBehind = !isListed(version);
  main.querySelector(".summary span").hidden = isBehind;
  main.querySelector(".summary button").hidden = !isBehind;
}

// Its failure names no file that could be checked, so the notice stays until the next click.
async function listOnRequest() {
  dismissed = null;
  const words = await listAgain();
  if (words) setFailure({ words: { ...words, may_pass: false } });
  else if (!failure?.recover) setFailure(null);
}

// The row of a symbolic link has none.
function listedHash(anchor) {
  return anchor.closest("li")?.querySelector("code")?.textContent;
}

async function hashOf(url) {
  const reply = await fetch(url, { method: "HEAD" }).catch(() => null);
  return reply?.headers.get("etag")?.match(/[0-9a-f]{64}/)?.[0];
}

function createPlayer(element, name, needsPicture) {
  const player = document.createElement(element);
  Object.assign(player, { controls: true, autoplay: true, playsInline: true, alt: name, tabIndex: 0 });
  // The seconds that were played, and those at the last failure that the portal did not explain.
  let [position, unexplainedAt] = [0, null];
  const reload = () => {
    const url = player.src;
    player.removeAttribute("src");
    if (player.isConnected) player.src = url;
  };
  player.ontimeupdate = player.onseeking = () => player.readyState && (position = player.currentTime);
  player.onplay = () => (player.autoplay = true);
  player.onwaiting = showNotice;
  player.onpause = () => player.error || (player.autoplay = false);
  player.onload = player.onloadedmetadata = () => {
    if (!player.isConnected) return;
    if (needsPicture && player.videoWidth === 0) {
      setFailure({ words: NO_PICTURE, url: shown.href });
      return close();
    }
    if (position) player.currentTime = position;
    stage.removeAttribute("aria-busy");
    stage.scrollIntoView({ block: "nearest" });
  };
  player.onerror = async () => {
    if (!player.isConnected) return;
    const [url, isNetwork] = [player.src, player.error?.code === MediaError.MEDIA_ERR_NETWORK];
    const words = (await checkLink()).refusal ?? (await checkFile(url));
    if (!player.isConnected) return;
    // The cause may have passed before it was asked for. So the browser is blamed only the second time.
    if (!words && (unexplainedAt === null || Math.abs(position - unexplainedAt) > 1)) {
      unexplainedAt = position;
      return reload();
    }
    if (!position) close();
    player.autoplay = false;
    const otherwise = isNetwork ? { ...INTERRUPTED, may_pass: false } : UNPLAYABLE;
    setFailure({ words: words ?? otherwise, name, url, recover: reload });
  };
  return player;
}

// The stage opens below its row, which stays where it was clicked.
async function show(anchor, needsPicture) {
  const top = anchor.getBoundingClientRect().top;
  close();
  if (failure?.words === OUTDATED && anchor.isConnected) setFailure(null);
  scrollBy(0, anchor.getBoundingClientRect().top - top);
  const name = anchor.querySelector("bdi").textContent;
  const player = createPlayer(anchor.dataset.element, name, needsPicture);
  shown = anchor;
  anchor.setAttribute("aria-current", "true");
  if (anchor.isConnected) anchor.closest("li").append(stage);
  screen.append(player);
  stage.querySelector("bdi").textContent = name;
  stage.setAttribute("aria-busy", "true");
  stage.hidden = false;
  stage.scrollIntoView({ block: "nearest" });
  player.focus({ preventScroll: true });
  // With the hash, a seek gets the same file or none, even if the link follows its share.
  const hash = listedHash(anchor) ?? (await hashOf(anchor.href));
  const words = hash ? null : ((await checkFile(anchor.href)) ?? INTERRUPTED);
  if (!player.isConnected) return;
  if (hash) {
    player.src = `${anchor.href}?hash=${hash}`;
  } else {
    close();
    setFailure({ words, name, url: anchor.href });
  }
}

// It names the hash, so the bytes are those of the checksum that the page shows.
function save(anchor) {
  const number = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
  const [address, row, hash] = [anchor.href, anchor.closest("li"), listedHash(anchor)];
  const url = row ? `${address}?${hash ? `hash=${hash}` : ""}` : address;
  const [name, busy] = [row?.querySelector("bdi").textContent ?? "checksums.b3", row ?? anchor];
  busy.setAttribute("aria-busy", "true");
  // An earlier attempt's end says nothing of this one.
  downloads.forEach((it, earlier) => it.address === address && downloads.delete(earlier));
  downloads.set(number, { address, name, url, busy, run: main.dataset.run });
  failed.delete(address);
  labelRows();
  Object.assign(document.createElement("a"), { href: `${url}&download=${number}`, download: "" }).click();
}

// The page may have moved under the second click of a double click on a row.
let clickedRow = false;
function ignoreRepeat(event) {
  if (event.detail <= 1) {
    clickedRow = Boolean(event.target.closest("li > a"));
  } else if (clickedRow) {
    event.preventDefault();
    event.stopPropagation();
  }
}
addEventListener("click", ignoreRepeat, true);
addEventListener("dblclick", ignoreRepeat, true);

main.addEventListener("click", async (event) => {
  if (event.target.closest(".summary button")) return listOnRequest();
  const clicked = event.target.closest("a[data-element], a[download]");
  if (!clicked || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  const row = clicked.closest("li") ?? clicked;
  let anchor = row.querySelector("a") ?? clicked;
  const wantsSound = failure?.words === NO_PICTURE && failure.url === anchor.href;
  dismissed = null;
  setFailure(null);
  if (main.dataset.version) {
    row.setAttribute("aria-busy", "true");
    anchor = await newest(anchor);
    row.removeAttribute("aria-busy");
  }
  if (hasEnded()) return;
  if (clicked.dataset.element) show(anchor, !wantsSound);
  else save(anchor);
});
stage.querySelector("button").onclick = close;
notice.querySelector("button").onclick = () => {
  dismissed = notice.querySelector("strong").textContent;
  showNotice();
};
addEventListener("fullscreenchange", uncoverControls);
for (const it of [notice, stage]) new ResizeObserver(uncoverControls).observe(it);
for (const use of ["pointerdown", "keydown"]) addEventListener(use, () => (unaskedLists = 0));
addEventListener("keydown", (event) => event.key === "Escape" && close());

// A hidden tab goes on playing and downloading. A page in the back/forward cache has missed all news.
let isPolling = false;
async function poll() {
  const isIdle = document.hidden && stage.hidden && !downloads.size;
  if (isPolling || isIdle || hasEnded()) return;
  isPolling = true;
  const status = await checkLink(main.dataset.version ? "&version" : "");
  isPolling = false;
  follow(status);
  checkFailure();
}
setInterval(poll, STATUS_INTERVAL_MS);
document.addEventListener("visibilitychange", poll);
addEventListener("pageshow", (event) => event.persisted && checkLink());
// Only Chromium's family has `userAgentData`. A movie plays without the worker too, at more cost.
function registerWorker() {
  if (navigator.userAgentData && document.querySelector("[data-element=video]")) {
    navigator.serviceWorker?.register(`${main.dataset.home}?worker`).catch(() => {});
  }
}
registerWorker();
