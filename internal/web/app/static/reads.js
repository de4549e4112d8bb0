// When this browser last had each file's bytes. By that the server tells an upload that would undo a colleague's later save.

/**
 * An address can be escaped in several ways, and need not be UTF-8.
 * @param {string} address
 * @returns {string}
 */
function keyOf(address) {
  return "read " + address.replace(/%([0-9a-f]{2})/gi, (_, hex) => String.fromCharCode(parseInt(hex, 16))).replace(/\/$/, "");
}

/**
 * @param {string} address Of a file, or of a directory for all in it.
 * @param {string} moment
 * @returns {void}
 */
export function noteRead(address, moment) {
  try {
    localStorage.setItem(keyOf(address), moment);
  } catch {
    localStorage.clear(); // It is full. Without a note, replacing a colleague's save is marked.
  }
}

/**
 * @param {string} address
 * @returns {string} The latest moment, or nothing.
 */
export function lastRead(address) {
  const names = keyOf(address).split("/");
  return names.map((_, i) => localStorage.getItem(names.slice(0, i + 1).join("/")) ?? "").sort()[names.length - 1];
}
