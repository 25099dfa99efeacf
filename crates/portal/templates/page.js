// Plays files in the page, and says why when the link refuses. The page's links work without it.

const STATUS_INTERVAL_MS = 2000;
const UNPLAYABLE = {
  title: "This browser cannot show that file",
  advice: "Download it, and open it with another program.",
};
const INTERRUPTED = { title: "The connection was lost", advice: "Try again in a minute." };

const [main, stage, notice, left] =
  ["main", "#stage", "#notice", "#left"].map((it) => document.querySelector(it));
const screen = stage.firstElementChild;

function say(words) {
  notice.hidden = !words;
  notice.firstElementChild.textContent = words?.title ?? "";
  notice.lastElementChild.textContent = words?.advice ?? "";
}

function close() {
  // A player that is only taken off the page would go on fetching, and the link would pay.
  screen.firstChild?.removeAttribute("src");
  screen.firstChild?.load?.();
  screen.replaceChildren();
  stage.hidden = true;
  document.querySelector("[aria-current]")?.removeAttribute("aria-current");
}

// Gives the words for a link that serves nothing now. Asking is free.
async function checkLink() {
  try {
    const reply = await fetch(`${main.dataset.home}?status`, { headers: { accept: "application/json" } });
    const status = await reply.json();
    left.textContent = status.left ?? left.textContent;
    if (reply.headers.get("countdown-outcome") === "denied") {
      close();
      left.hidden = true;
      main.classList.add("ended");
      say(status.refusal);
    }
    return status.refusal;
  } catch {
    return INTERRUPTED;
  }
}

// A player does not tell the reply's status, so one byte is asked for again.
async function checkFile(url) {
  try {
    const reply = await fetch(url, { headers: { accept: "application/json", range: "bytes=0-0" } });
    return reply.ok ? null : (await reply.json()).refusal;
  } catch {
    return INTERRUPTED;
  }
}

async function explain(player) {
  const otherwise = player.error?.code === MediaError.MEDIA_ERR_NETWORK ? INTERRUPTED : UNPLAYABLE;
  const words = (await checkLink()) ?? (await checkFile(player.src)) ?? otherwise;
  if (!player.isConnected) return;
  if (!player.currentTime) close();
  say(words);
}

// The row of a symbolic link has no hash.
async function hashOf(url) {
  const reply = await fetch(url, { method: "HEAD" }).catch(() => null);
  return reply?.headers.get("etag")?.match(/[0-9a-f]{64}/)?.[0];
}

async function show(anchor) {
  close();
  say(null);
  const name = anchor.querySelector("bdi").textContent;
  const player = document.createElement(anchor.dataset.element);
  Object.assign(player, { controls: true, autoplay: true, playsInline: true, alt: name });
  player.onerror = () => explain(player);
  screen.append(player);
  stage.querySelector("bdi").textContent = name;
  stage.hidden = false;
  anchor.setAttribute("aria-current", "true");
  player.onload = player.onloadedmetadata = () => stage.scrollIntoView({ block: "nearest" });
  // With the hash, a seek gets the same file or none, even if the link follows its share.
  const hash = anchor.dataset.hash || (await hashOf(anchor.href));
  const words = hash ? null : ((await checkLink()) ?? (await checkFile(anchor.href)) ?? INTERRUPTED);
  if (!player.isConnected) return;
  if (hash) {
    player.src = `${anchor.href}?hash=${hash}`;
  } else {
    close();
    say(words);
  }
}

main.addEventListener("click", async (event) => {
  const anchor = event.target.closest("a");
  if (anchor?.dataset.element && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    show(anchor);
  } else if (anchor?.hasAttribute("download")) {
    // The browser itself says only that a download has failed.
    say(await checkLink());
  }
});
stage.querySelector("button").onclick = close;
setInterval(() => stage.hidden || document.hidden || checkLink(), STATUS_INTERVAL_MS);
// Only Chromium's family has `userAgentData`. A movie plays without the worker too, at more cost.
if (navigator.userAgentData && document.querySelector("[data-element=video]")) {
  navigator.serviceWorker?.register(`${main.dataset.home}?worker`).catch(() => {});
}
