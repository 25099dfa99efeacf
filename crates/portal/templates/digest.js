/** SHA-256, in base 64. A page that a proxy serves over plain HTTP has no `crypto.subtle`. */
async function digest(data) {
  const bytes = typeof data == "string" ? new TextEncoder().encode(data) : data;
  const hash = crypto.subtle ? await crypto.subtle.digest("SHA-256", bytes) : sha256(bytes);
  return btoa(String.fromCharCode(...new Uint8Array(hash)));
}

const PRIMES = [];
for (let number = 2; PRIMES.length < 64; number++) if (PRIMES.every((it) => number % it)) PRIMES.push(number);
const fractions = (root) => Int32Array.from(PRIMES, (it) => (root(it) % 1) * 2 ** 32);
const [FIRST_STATE, ROUNDS] = [fractions(Math.sqrt).slice(0, 8), fractions(Math.cbrt)];

/** By FIPS 180-4, whose letters these are. */
function sha256(bytes) {
  const padded = new Uint8Array(Math.ceil((bytes.length + 9) / 64) * 64);
  const message = new DataView(padded.buffer);
  padded.set(bytes);
  padded[bytes.length] = 0x80;
  message.setBigUint64(padded.length - 8, BigInt(bytes.length * 8));
  const [state, w] = [FIRST_STATE.slice(), new Int32Array(64)];
  const turn = (word, bits) => (word >>> bits) | (word << (32 - bits));
  for (let block = 0; block < padded.length; block += 64) {
    for (let t = 0; t < 16; t++) w[t] = message.getInt32(block + 4 * t);
    for (let t = 16; t < 64; t++) {
      const x = w[t - 15], y = w[t - 2];
      w[t] = w[t - 16] + (turn(x, 7) ^ turn(x, 18) ^ (x >>> 3)) + w[t - 7] + (turn(y, 17) ^ turn(y, 19) ^ (y >>> 10));
    }
    let a = state[0], b = state[1], c = state[2], d = state[3], e = state[4], f = state[5], g = state[6], h = state[7];
    for (let t = 0; t < 64; t++) {
      const t1 = (h + (turn(e, 6) ^ turn(e, 11) ^ turn(e, 25)) + ((e & f) ^ (~e & g)) + ROUNDS[t] + w[t]) | 0;
      const t2 = ((turn(a, 2) ^ turn(a, 13) ^ turn(a, 22)) + ((a & b) ^ (a & c) ^ (b & c))) | 0;
      h = g; g = f; f = e; e = (d + t1) | 0; d = c; c = b; b = a; a = (t1 + t2) | 0;
    }
    state[0] += a; state[1] += b; state[2] += c; state[3] += d; state[4] += e; state[5] += f; state[6] += g; state[7] += h;
  }
  const hash = new DataView(new ArrayBuffer(32));
  state.forEach((word, at) => hash.setInt32(4 * at, word));
  return hash.buffer;
}
