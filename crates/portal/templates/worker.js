// A service worker that gives each stretch of a movie a URL of its own.
//
// Chromium's player drops what it has buffered at each seek, and its cache gives one URL at most a
// tenth of its room. So the link would pay again for most of a large movie. See
// `journal/crowds-and-seeks.md`.

const STRETCH_BYTES = 24 << 20;

oninstall = () => skipWaiting();
onactivate = (event) => event.waitUntil(clients.claim());
onfetch = (event) => {
  const { destination, headers, url } = event.request;
  const first = headers.get("range")?.match(/^bytes=(\d+)-$/)?.[1];
  // Only with the hash are all stretches sure to be of one version.
  if (destination !== "video" || !first || !url.includes("?hash=")) return;
  const stretch = Math.floor(first / STRETCH_BYTES);
  // The player asks for the rest when a reply ends short of what it wanted.
  const range = `bytes=${first}-${(stretch + 1) * STRETCH_BYTES - 1}`;
  event.respondWith(fetch(`${url}&stretch=${stretch}`, { headers: { range } }));
};
