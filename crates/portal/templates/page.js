// Plays files in the page, and says why when something fails. The page's links work without it.

const STATUS_INTERVAL_MS = 2000;
const UNPLAYABLE = {
  title: "This browser cannot show that file",
  advice: "Download it, and open it with another program.",
};
const NO_PICTURE = { ...UNPLAYABLE, advice: `${UNPLAYABLE.advice} Or click it again for its sound alone.` };
const INTERRUPTED = { title: "The connection was lost", advice: "Try again in a minute.", may_pass: true };
const UNFINISHED = { title: "A download was interrupted", advice: "If it has not finished, start it again." };
const JSON_REPLY = { accept: "application/json" };

const [main, stage, notice, left] =
  ["main", "#stage", "#notice", "#left"].map((it) => document.querySelector(it));
const screen = stage.firstElementChild;

// The words for a link that serves nothing now.
let refusal = null;
// The latest failure of one file: its `words` and `url`, and how to `recover` once that is served again.
let failure = null;
// The row whose file is on the stage.
let shown = null;
// The downloads that have not ended, by the numbers in their URLs.
const downloads = new Map();
// Questions about the status are numbered, as an old answer may arrive after a newer one.
let [asked, answered] = [0, 0];

function showNotice() {
  const words = refusal ?? failure?.words;
  notice.hidden = !words;
  // A screen reader announces every change.
  if (notice.lastElementChild.textContent === (words?.advice ?? "") &&
      notice.firstElementChild.textContent === (words?.title ?? "")) return;
  notice.firstElementChild.textContent = words?.title ?? "";
  notice.lastElementChild.textContent = words?.advice ?? "";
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
  shown = null;
}

// Shows the link's present state, and that of its downloads. Asking is free.
async function checkLink(options = "") {
  const [question, numbers] = [++asked, [...downloads.keys()]];
  let status = { refusal: INTERRUPTED };
  let isDenied = false;
  try {
    const reply = await fetch(`${main.dataset.home}?status=${numbers}${options}`, { headers: JSON_REPLY });
    status = await reply.json();
    isDenied = reply.headers.get("countdown-outcome") === "denied";
  } catch {
    // The portal is out of reach.
  }
  if (question < answered) return status;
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
  showNotice();
  return status;
}

// `progress` is missing until the request has reached the portal, and after the portal's restart.
function noteDownload(number, progress, run) {
  const download = downloads.get(number);
  if (!download || (!progress && run === download.run)) return;
  download.run = run;
  if (!progress || progress.started || progress.ended) download.row.removeAttribute("aria-busy");
  if (progress && !progress.ended) return;
  downloads.delete(number);
  const words = progress ? progress.refusal : UNFINISHED;
  if (words) setFailure({ words, url: download.url, recover: () => setFailure({ words: UNFINISHED }) });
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

// The row's anchor in the newest version, which the list then shows. The old one if the file is gone.
async function newest(anchor) {
  const { version } = await checkLink("&version");
  if (!version || `${version}` === main.dataset.version) return anchor;
  const text = await fetch(location.href).then((it) => it.text()).catch(() => "");
  const page = new DOMParser().parseFromString(text, "text/html").querySelector("main[data-version]");
  if (!page) return anchor;
  main.dataset.version = page.dataset.version;
  main.querySelector(".summary").replaceWith(page.querySelector(".summary"));
  // The row that holds the stage stays, so that its player goes on.
  const [list, kept] = [main.querySelector("ul"), shown?.closest("li")];
  const rows = [...page.querySelectorAll("li")];
  const placeOf = (it) => rows.findIndex((row) => row.querySelector("a").getAttribute("href") === it.getAttribute("href"));
  const [found, place] = [rows[placeOf(anchor)]?.querySelector("a"), shown ? placeOf(shown) : -1];
  [...list.children].filter((it) => it !== kept).forEach((it) => it.remove());
  if (place >= 0) {
    [...kept.children].filter((it) => it !== stage).forEach((it) => it.remove());
    stage.before(...rows[place].children);
    shown = kept.querySelector("a");
    list.prepend(...rows.slice(0, place));
  }
  list.append(...rows.slice(place + 1));
  if (!found) anchor.closest("li").querySelector("code")?.remove();
  return found ?? anchor;
}

// The row of a symbolic link has none.
function listedHash(anchor) {
  return anchor.closest("li").querySelector("code")?.textContent;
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
    setFailure({ words: words ?? otherwise, url, recover: reload });
  };
  return player;
}

// The stage opens below its row, which stays where it was clicked.
async function show(anchor, needsPicture) {
  const top = anchor.getBoundingClientRect().top;
  close();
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
    setFailure({ words, url: anchor.href });
  }
}

// It names the hash, so the bytes are those of the checksum that the page shows.
function save(anchor) {
  const number = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
  const url = `${anchor.href}?${listedHash(anchor) ? `hash=${listedHash(anchor)}` : ""}`;
  const row = anchor.closest("li");
  row.setAttribute("aria-busy", "true");
  downloads.set(number, { url, row, run: main.dataset.run });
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
  const clicked = event.target.closest("li > a[data-element], li > a[download]");
  if (!clicked || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  const row = clicked.closest("li");
  let anchor = row.querySelector("a");
  const wantsSound = failure?.words === NO_PICTURE && failure.url === anchor.href;
  setFailure(null);
  if (main.dataset.version) {
    row.setAttribute("aria-busy", "true");
    anchor = await newest(anchor);
    row.removeAttribute("aria-busy");
  }
  if (clicked.dataset.element) show(anchor, !wantsSound);
  else save(anchor);
});
stage.querySelector("button").onclick = close;
addEventListener("keydown", (event) => event.key === "Escape" && close());

// A hidden tab goes on playing and downloading. A page in the back/forward cache has missed all news.
let isPolling = false;
async function poll() {
  const isIdle = document.hidden && stage.hidden && !downloads.size;
  if (isPolling || isIdle || main.classList.contains("ended")) return;
  isPolling = true;
  await checkLink();
  isPolling = false;
  checkFailure();
}
setInterval(poll, STATUS_INTERVAL_MS);
document.addEventListener("visibilitychange", poll);
addEventListener("pageshow", (event) => event.persisted && checkLink());
// Only Chromium's family has `userAgentData`. A movie plays without the worker too, at more cost.
if (navigator.userAgentData && document.querySelector("[data-element=video]")) {
  navigator.serviceWorker?.register(`${main.dataset.home}?worker`).catch(() => {});
}
