// A receipt for each upload, by which this browser finds those that a restore of the servers has lost.

/** @typedef {{folder: string, path: string, restored: number}} Receipt Of which the rest is the server's. */
/** @typedef {{user: string, time: number, receipt: Receipt}} Kept */
/** @typedef {{kept: Kept, name: string, address?: string}} Lost */

const life = 90 * 24 * 60 * 60 * 1000;
const requestLength = 30_000;
const pageLength = 200;
const { user = "", restored = "0" } = document.body.dataset;

/**
 * @template Result
 * @param {IDBRequest<Result>} request
 * @returns {Promise<Result>}
 */
function outcome(request) {
  return new Promise((ok, fail) => Object.assign(request, { onsuccess: () => ok(request.result), onerror: () => fail(request.error) }));
}

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @returns {Promise<IDBObjectStore>} */
async function store() {
  if (!database) {
    const opening = indexedDB.open("vouch", 1);
    opening.onupgradeneeded = () => {
      const receipts = opening.result.createObjectStore("receipts", { keyPath: ["user", "receipt.folder", "receipt.path"] });
      receipts.createIndex("restored", ["user", "receipt.restored"]);
      receipts.createIndex("time", "time");
    };
    database = outcome(opening);
  }
  return (await database).transaction("receipts", "readwrite").objectStore("receipts");
}

/**
 * It replaces any earlier one for that path.
 * @param {Receipt} receipt
 * @param {number} time
 * @returns {Promise<unknown>}
 */
export async function keep(receipt, time = Date.now()) {
  return outcome((await store()).put({ user, time, receipt }));
}

/**
 * @param {Kept} kept
 * @returns {Promise<unknown>}
 */
export async function forget({ receipt }) {
  return outcome((await store()).delete([user, receipt.folder, receipt.path]));
}

/**
 * Asks about the receipts from before the last restore, and leaves only the lost ones among those.
 * @param {Kept[]} batch
 * @returns {Promise<Lost[]>}
 */
async function check(batch) {
  const response = await fetch("/receipts", { method: "POST", body: JSON.stringify(batch.map(({ receipt }) => receipt)) });
  if (!response.ok) throw new Error(await response.text());
  /** @type {({name: string, address?: string} | null)[]} */
  const answers = await response.json();
  await Promise.all(batch.map(({ receipt, time }, i) => answers[i] ?? keep({ ...receipt, restored: Number(restored) }, time)));
  return batch.flatMap((kept, i) => (answers[i] ? [{ kept, ...answers[i] }] : []));
}

/** @returns {Promise<Lost[]>} The first page or so of them. It asks the server nothing unless that has been restored. */
export async function lostUploads() {
  const receipts = await store();
  for (const key of await outcome(receipts.index("time").getAllKeys(IDBKeyRange.upperBound(Date.now() - life)))) receipts.delete(key);
  /** @type {Kept[]} */
  const doubted = await outcome(receipts.index("restored").getAll(IDBKeyRange.bound([user, -1], [user, Number(restored)], false, true)));
  /** @type {Lost[]} */
  const lost = [];
  while (doubted.length > 0 && lost.length < pageLength) {
    let length = 0;
    const end = doubted.findIndex(({ receipt }, i) => (length += JSON.stringify(receipt).length) > requestLength && i > 0);
    lost.push(...(await check(doubted.splice(0, end < 0 ? doubted.length : end))));
  }
  return lost;
}
