const $ = (selector) => document.querySelector(selector);
const { home, piece, list: listBytes } = $("main").dataset;
const PIECE_BYTES = Number(piece);
/** As many as a browser opens connections to one host. */
const AT_ONCE = 6;
/** The most tabs that keep one of those for `stay`. The pieces need the others. */
const STAYING_TABS = 3;
const RETRY_MS = 2000;
const SHOWN_NAMES = 10;
/** No interface of a browser shows that it has left something out. */
const UNSEEN =
  "That may not be all: a browser can hide a folder's symbolic links, empty folders and oddly encoded names. " +
  "If yours has any, send it as an archive.";
const OFFLINE = { title: "The connection is lost", advice: "It goes on by itself.", may_pass: true };

/** Only the hash of the link is in a key, so the browser's storage holds no link. */
const prefix = `upload-${await digest(new URL(home, location).pathname)}-`;
let isBusy = false;

async function digest(text) {
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return btoa(String.fromCharCode(...new Uint8Array(hash)));
}

/** A browser may forbid storage. An upload then resumes only while its page is open. */
function stored(work) {
  try {
    return work(localStorage);
  } catch {
    return null;
  }
}

function say(title, detail = "") {
  $("#work").hidden = false;
  $("#title").textContent = title;
  $("#detail").textContent = detail;
}

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

const counted = (count, word) => `${count.toLocaleString("en")} ${word}${count == 1 ? "" : "s"}`;

const pause = () => new Promise((wake) => setTimeout(wake, RETRY_MS));

/** Repeats a request for as long as its refusal may pass. It throws any other, with its `status`. */
async function ask(method, query, body) {
  for (;;) {
    let refusal = OFFLINE;
    const options = { method, body, headers: { accept: "application/json" } };
    const reply = await fetch(home + query, options).catch(() => null);
    const answer = await reply?.json().catch(() => null);
    if (reply?.ok && answer) return answer;
    if (answer?.refusal) {
      refusal = { ...answer.refusal, status: reply.status };
    } else if (reply && !reply.ok && reply.status < 500) {
      refusal = { title: `A proxy refused the upload (${reply.status})`, advice: "Tell the link's sender." };
    }
    if (!refusal.may_pass) throw refusal;
    say(refusal.title, refusal.advice);
    await pause();
  }
}

/** Keeps a request open until the `signal`. Behind a proxy, nothing else shows that the page is still here. */
async function stay(upload, signal) {
  const hold = async (lock) => {
    const reply = lock && (await fetch(`${home}?upload=${upload}&stay`, { signal }));
    // A proxy cuts a silent reply after a while. The next one then follows at once.
    return reply?.ok && (await reply.text().then(() => false, () => true));
  };
  for (let tries = 1; !signal.aborted; tries++) {
    const turn = navigator.locks.request(`stay-${tries % STAYING_TABS}`, { ifAvailable: true }, hold);
    if (!(await turn.catch(() => false)) && tries % STAYING_TABS == 0) await pause();
  }
}

/** Gives the upload's secret. Nothing is left out without a click. */
async function begin(items) {
  const list = JSON.stringify(items.map(({ path, file }) => [path, file?.size ?? null]));
  if (new Blob([list]).size > Number(listBytes)) {
    throw { title: "These are too many files for one upload", advice: "Send them in several parts." };
  }
  const { upload, unwanted } = await ask("POST", "", list);
  if (upload) return upload;
  const names = unwanted.slice(0, SHOWN_NAMES).map((at) => items[at].path).join(", ");
  const title = `This link does not take ${counted(unwanted.length, "name")}`;
  const more = unwanted.length > SHOWN_NAMES ? ", …" : "";
  const advice = `${names}${more}. Nothing has been sent. Rename them to send them too.`;
  const left = new Set(unwanted);
  const others = items.filter((_, at) => !left.has(at));
  throw { title, advice, next: others.length > 0 && ["Send the others", () => send(others)] };
}

function piecesOf(items) {
  return items.flatMap(({ path, file }) => {
    const length = Math.ceil((file?.size ?? 0) / PIECE_BYTES);
    return Array.from({ length }, (_, at) => {
      return { path, bytes: file.slice(at * PIECE_BYTES, (at + 1) * PIECE_BYTES) };
    });
  });
}

async function sendPieces(upload, pieces, missing) {
  const bytesOf = (some) => some.reduce((sum, it) => sum + it.bytes.size, 0);
  const all = bytesOf(pieces);
  let sent = all - bytesOf(missing.map((number) => pieces[number]));
  const show = () => {
    say("Sending…", "Keep this page open.");
    Object.assign($("progress"), { max: all || 1, value: sent });
    $("#figures").textContent = `${size(sent)} of ${size(all)}`;
  };
  show();
  const waiting = missing.toReversed();
  const sendSome = async () => {
    for (let number; (number = waiting.pop()) !== undefined; ) {
      const { path, bytes } = pieces[number];
      // The browser refuses to read a file that has changed since it was chosen.
      const body = await bytes.arrayBuffer().catch(() => {
        throw { title: "A file has changed, or cannot be read", advice: `${path}. Choose the files again.` };
      });
      await ask("PUT", `?upload=${upload}&piece=${number}`, body);
      sent += bytes.size;
      show();
    }
  };
  const stop = (failure) => ((waiting.length = 0), failure);
  const failures = await Promise.all(Array.from({ length: AT_ONCE }, () => sendSome().catch(stop)));
  for (const failure of failures) if (failure) throw failure;
}

/** Goes on with an earlier upload only if every name, size and time is the same. */
async function deliver(items, job, signal) {
  const facts = items.map(({ path, file }) => [path, file?.size, file?.lastModified]);
  const key = prefix + (await digest(JSON.stringify(facts)));
  job.upload ??= stored((it) => it.getItem(key));
  const lost = (refusal) => (refusal.status == 404 ? null : Promise.reject(refusal));
  let state = job.upload && (await ask("GET", `?upload=${job.upload}`).catch(lost));
  if (!state) {
    job.upload = await begin(items);
    stored((it) => it.setItem(key, job.upload));
    state = await ask("GET", `?upload=${job.upload}`);
  }
  stay(job.upload, signal);
  while (!state.delivered) {
    await sendPieces(job.upload, piecesOf(items), state.missing);
    say("Handing them over…", "Keep this page open.");
    state = await ask("POST", `?upload=${job.upload}`);
  }
  stored((it) => it.removeItem(key));
  return state.delivered;
}

/** `chosen` may be a promise. An item has a `path`, and a `file` unless it is an empty folder. */
async function send(chosen, job = {}) {
  if (isBusy) return;
  isBusy = $("#drop").hidden = $("#go-on").hidden = true;
  $("progress").hidden = false;
  $("progress").removeAttribute("value");
  $("#figures").textContent = "";
  say("Looking at the files…");
  let items = null;
  const ended = new AbortController();
  try {
    items = (await chosen).sort((one, other) => (one.path < other.path ? -1 : 1));
    const folder = await deliver(items, job, ended.signal);
    const files = counted(items.filter((it) => it.file).length, "file");
    const hasFolders = items.some((it) => !it.file || it.path.includes("/"));
    const doubt = hasFolders ? ` ${UNSEEN}` : "";
    say(`Delivered ${files}`, `The link's sender has them in the folder ${folder}.${doubt}`);
    $("#unfinished").hidden = true;
  } catch (failure) {
    say(failure.title ?? "The files cannot be read", failure.advice ?? failure.message);
    const [words, next] = failure.next || (failure.status && ["Try again", () => send(items, job)]) || [];
    Object.assign($("#go-on"), { hidden: !next, textContent: words, onclick: next });
  }
  ended.abort();
  $("progress").hidden = true;
  isBusy = $("#drop").hidden = false;
}

async function itemsIn(entry) {
  const path = entry.fullPath.slice(1);
  if (entry.isFile) return [{ path, file: await new Promise((...ends) => entry.file(...ends)) }];
  // Each call gives only some of a folder's entries.
  const reader = entry.createReader();
  const some = () => new Promise((...ends) => reader.readEntries(...ends));
  const found = [];
  for (let entries; (entries = await some()).length > 0; ) {
    found.push(...(await Promise.all(entries.map(itemsIn))));
  }
  return found.length > 0 ? found.flat() : [{ path }];
}

for (const kind of ["files", "folder"]) {
  const input = $(`#${kind}`);
  $(`#pick-${kind}`).onclick = () => input.click();
  input.onchange = () => {
    const items = [...input.files].map((file) => ({ path: file.webkitRelativePath || file.name, file }));
    input.value = "";
    if (items.length > 0) send(items);
  };
}
addEventListener("dragover", (event) => event.preventDefault());
addEventListener("drop", (event) => {
  event.preventDefault();
  const files = [...event.dataTransfer.items].filter((it) => it.kind == "file");
  const itemsOf = (it) => {
    const [entry, file] = [it.webkitGetAsEntry(), it.getAsFile()];
    return entry ? itemsIn(entry) : [{ path: file.name, file }];
  };
  if (files.length > 0) send(Promise.all(files.map(itemsOf)).then((all) => all.flat()));
});
addEventListener("beforeunload", (event) => isBusy && event.preventDefault());
$("#unfinished").hidden = !stored((it) => Object.keys(it).some((key) => key.startsWith(prefix)));
$("main").classList.add("ready");
