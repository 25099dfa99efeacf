const $ = (selector) => document.querySelector(selector);
const { home, piece, list: listBytes } = $("main").dataset;
const PIECE_BYTES = Number(piece);
/** As many as a browser opens connections to one host. */
const AT_ONCE = 6;
/** The most tabs that keep one of those for `stay`. The pieces need the others. */
const STAYING_TABS = 3;
const RETRY_MS = 2000;
/** A proxy gives these for a slow visitor, and for too many requests. */
const PASSING_STATUSES = [408, 429];
/** No interface of a browser shows that it has left something out. */
const UNSEEN =
  "That may not be all: a browser can hide a folder's symbolic links, empty folders and oddly encoded names. " +
  "If yours has any, send it as an archive.";
const OFFLINE = { title: "The connection is lost", advice: "It goes on by itself.", may_pass: true };

/** Only the hash of the link is in a key, so the browser's storage holds no link. */
const prefix = `upload-${await digest(new URL(home, location).pathname)}-`;
/** The secrets of unfinished uploads, as in the browser's storage. */
const begun = new Map();
let leftOut = [];
let isBusy = false;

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

/** The note stays beside the upload's result, until other files are chosen. */
function noteLeftOut(names) {
  leftOut = leftOut.concat(names);
  const note = `Left out ${counted(leftOut.length, "name")}: ${leftOut.join(", ")}`;
  $("#left-out").textContent = leftOut.length > 0 ? note : "";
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
    } else if (reply && !reply.ok && reply.status < 500 && !PASSING_STATUSES.includes(reply.status)) {
      refusal = { title: `A proxy refused the upload (${reply.status})`, advice: "Tell the link's sender." };
      refusal.status = reply.status;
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
    // Plain HTTP has no locks.
    const turn = navigator.locks?.request(`stay-${tries % STAYING_TABS}`, { ifAvailable: true }, hold) ?? hold(true);
    if (!(await turn.catch(() => false)) && tries % STAYING_TABS == 0) await pause();
  }
}

const listOf = (items) => JSON.stringify(items.map(({ path, file }) => [path, file?.size ?? null]));

/** Gives the upload's secret. Nothing is left out without a click. */
async function begin(items) {
  const list = listOf(items);
  if (new Blob([list]).size > Number(listBytes)) {
    throw { title: "These are too many files for one upload", advice: "Send them in several parts." };
  }
  const { upload, unwanted } = await ask("POST", "", list);
  if (upload) return upload;
  const names = unwanted.map((at) => items[at].path);
  const title = `This link does not take ${counted(unwanted.length, "name")}`;
  const advice = `${names.join(", ")}. Nothing has been sent. Rename them to send them too.`;
  const left = new Set(unwanted);
  const others = items.filter((_, at) => !left.has(at));
  throw { title, advice, next: others.length > 0 && ["Send the others", () => (noteLeftOut(names), send(others))] };
}

/** Does `work` for a few at a time. After a failure it begins no more, and throws that once all have ended. */
async function forEach(all, work) {
  const waiting = all.toReversed();
  const doSome = async () => {
    while (waiting.length > 0) await work(waiting.pop());
  };
  const stop = (failure) => ((waiting.length = 0), failure);
  const failures = await Promise.all(Array.from({ length: AT_ONCE }, () => doSome().catch(stop)));
  for (const failure of failures) if (failure) throw failure;
}

/** Shows how far a step is through the `items`. It gives the function that adds bytes to that. */
function progress(title, items, done = 0) {
  const all = items.reduce((sum, it) => sum + (it.file?.size ?? 0), 0);
  const add = (bytes) => {
    done += bytes;
    say(title, "Keep this page open.");
    Object.assign($("progress"), { max: all || 1, value: done });
    $("#figures").textContent = `${size(done)} of ${size(all)}`;
  };
  add(0);
  return add;
}

function changed(path) {
  throw { title: "A file has changed, or cannot be read", advice: `${path}. Choose the files again.` };
}

/** A file's bytes as they are now. Only its stream shows that it has grown: slices end at its old size. */
async function* chunksOf(file) {
  // Safari may read a whole stream into memory.
  if (file.size > PIECE_BYTES && navigator.vendor.startsWith("Apple")) {
    for (const it of slicesOf(file)) yield new Uint8Array(await it.arrayBuffer());
    return;
  }
  const reader = file.stream().getReader();
  try {
    for (let read; !(read = await reader.read()).done; ) yield read.value;
  } finally {
    await reader.cancel();
  }
}

function slicesOf(file) {
  const length = Math.ceil(file.size / PIECE_BYTES);
  return Array.from({ length }, (_, at) => file.slice(at * PIECE_BYTES, (at + 1) * PIECE_BYTES));
}

/** Reads a whole file, and gives the hash of each piece. It fails if the size is not what it was. */
async function hashesOf(file, onRead) {
  const [hashes, piece] = [[], new Uint8Array(Math.min(PIECE_BYTES, file.size))];
  let length = 0;
  for await (let chunk of chunksOf(file)) {
    if (length + chunk.length > file.size) throw new RangeError("it has grown");
    while (chunk.length > 0) {
      const filled = length % PIECE_BYTES;
      const part = chunk.subarray(0, PIECE_BYTES - filled);
      piece.set(part, filled);
      chunk = chunk.subarray(part.length);
      length += part.length;
      if (length % PIECE_BYTES > 0 && length < file.size) continue;
      hashes.push(await digest(piece.subarray(0, filled + part.length)));
      onRead(filled + part.length);
    }
  }
  if (length < file.size) throw new RangeError("it has shrunk");
  return hashes;
}

/** Gives each file its `hashes`, or requires that it still has them. */
async function survey(title, items) {
  const onRead = progress(title, items);
  await forEach(items, async (item) => {
    const hashes = await hashesOf(item.file, onRead).catch(() => changed(item.path));
    if (`${(item.hashes ??= hashes)}` != `${hashes}`) changed(item.path);
  });
}

const fileOf = (entry) => new Promise((...ends) => entry.file(...ends));

/** Chromium refuses any read of a file whose time has changed. A dropped file's stream ends at its old size. */
async function requireUntouched({ path, file, entry }) {
  const now = entry ? await fileOf(entry).catch(() => changed(path)) : file;
  if (now.size != file.size) changed(path);
  const chunks = chunksOf(file);
  await chunks.next().then(() => chunks.return()).catch(() => changed(path));
}

async function sendPieces(title, upload, files, missing) {
  const pieces = files.flatMap(({ path, file, hashes }) => {
    return slicesOf(file).map((slice, at) => ({ path, slice, hash: hashes[at] }));
  });
  const wanted = new Set(missing);
  const sent = pieces.reduce((sum, it, number) => sum + (wanted.has(number) ? 0 : it.slice.size), 0);
  const onSent = progress(title, files, sent);
  await forEach(missing, async (number) => {
    const { path, slice, hash } = pieces[number];
    const body = new Uint8Array(await slice.arrayBuffer().catch(() => changed(path)));
    if ((await digest(body)) != hash) changed(path);
    await ask("PUT", `?upload=${upload}&piece=${number}`, body);
    onSent(slice.size);
  });
}

function hasUnfinished(start) {
  return [...begun.keys(), ...(stored(Object.keys) ?? [])].some((key) => key.startsWith(start));
}

/**
 * An upload's key is the hash of all its bytes, and no piece with other bytes is sent. So whichever tab
 * finds an upload by that key may skip the pieces that it has. See `journal/what-an-upload-proves.md`.
 */
async function deliver(items, signal) {
  const files = items.filter((it) => it.file);
  const start = prefix + (await digest(listOf(items)));
  // A refusal should not wait until all is read.
  let upload = hasUnfinished(start) ? null : await begin(items);
  await survey("Reading the files…", files);
  const key = start + (await digest(files.flatMap((it) => it.hashes).join()));
  upload ??= stored((it) => it.getItem(key)) ?? begun.get(key);
  const lost = (refusal) => (refusal.status == 404 ? null : Promise.reject(refusal));
  let state = upload && (await ask("GET", `?upload=${upload}`).catch(lost));
  const title = upload && !state ? "Sending anew, as the portal has dropped the earlier part…" : "Sending…";
  if (!state) {
    upload = await begin(items);
    state = await ask("GET", `?upload=${upload}`);
  }
  begun.set(key, upload);
  stored((it) => it.setItem(key, upload));
  stay(upload, signal);
  while (state.missing) {
    await sendPieces(title, upload, files, state.missing);
    await survey("Checking that nothing has changed…", files);
    // The survey may have taken minutes.
    await forEach(files, requireUntouched);
    say("Handing them over…", "Keep this page open.");
    state = await ask("POST", `?upload=${upload}`);
  }
  begun.delete(key);
  stored((it) => it.removeItem(key));
  if (state.delivered) return state.delivered;
  const advice = `Ask the link's sender whether the folder ${state.unknown} has arrived, before you send them again.`;
  throw { title: "The files may have been delivered", advice };
}

/** `chosen` may be a promise. An item has a `path`, and a `file` unless it is an empty folder. */
async function send(chosen) {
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
    const folder = await deliver(items, ended.signal);
    const files = counted(items.filter((it) => it.file).length, "file");
    const hasFolders = items.some((it) => !it.file || it.path.includes("/"));
    const doubt = hasFolders ? ` ${UNSEEN}` : "";
    say(`Delivered ${files}`, `The link's sender has them in the folder ${folder}.${doubt}`);
    $("#unfinished").hidden = true;
  } catch (failure) {
    say(failure.title ?? "The files cannot be read", failure.advice ?? failure.message);
    const [words, next] = failure.next || (failure.status && ["Try again", () => send(items)]) || [];
    Object.assign($("#go-on"), { hidden: !next, textContent: words, onclick: next });
  }
  ended.abort();
  $("progress").hidden = true;
  isBusy = $("#drop").hidden = false;
}

function sendChosen(chosen) {
  leftOut = [];
  noteLeftOut([]);
  send(chosen);
}

async function itemsIn(entry) {
  const path = entry.fullPath.slice(1);
  if (entry.isFile) return [{ path, entry, file: await fileOf(entry) }];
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
    // Chromium turns a name's backslash into a slash, but only in the path.
    const pathOf = (file) => file.webkitRelativePath.slice(0, -file.name.length) + file.name;
    const items = [...input.files].map((file) => ({ path: pathOf(file), file }));
    input.value = "";
    if (items.length > 0) sendChosen(items);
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
  if (isBusy) noteLeftOut(files.map((it) => `${it.getAsFile().name} (dropped during this upload)`));
  else if (files.length > 0) sendChosen(Promise.all(files.map(itemsOf)).then((all) => all.flat()));
});
addEventListener("beforeunload", (event) => isBusy && event.preventDefault());
$("#unfinished").hidden = !hasUnfinished(prefix);
$("main").classList.add("ready");
