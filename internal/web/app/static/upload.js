// Uploads: one PUT for each file, a few at a time.

import { find } from "./page.js";
import { lastRead, noteRead } from "./reads.js";
import { forget, keep } from "./receipts.js";

/**
 * @typedef {object} Upload
 * @property {string} path From the page's directory. A directory's ends in a slash.
 * @property {File | null} file
 * @property {string} seen How new the listing was that it was dropped on.
 * @property {number} dropped
 * @property {boolean} [insist]
 * @property {string} [address] If it is not in the page's directory.
 */

/** @typedef {{error?: string, question?: boolean, braked?: boolean, conflict?: string, doubt?: string, moment?: string, receipt?: import("./receipts.js").Receipt}} Answer */

const atOnce = 4;

/**
 * @param {FileSystemEntry} entry
 * @returns {AsyncGenerator<[string, File | null]>}
 */
async function* walk(entry) {
  const path = entry.fullPath.slice(1);
  if (entry.isFile) return yield [path, await new Promise((ok, fail) => /** @type {FileSystemFileEntry} */ (entry).file(ok, fail))];
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  for (let isEmpty = true; ; isEmpty = false) {
    /** @type {FileSystemEntry[]} */
    const children = await new Promise((ok, fail) => reader.readEntries(ok, fail));
    if (children.length === 0) return isEmpty ? yield [`${path}/`, null] : undefined;
    for (const child of children) yield* walk(child);
  }
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {HTMLElement} parent
 * @param {Tag} tag
 * @param {string} textContent
 * @param {string} className
 * @returns {HTMLElementTagNameMap[Tag]}
 */
function add(parent, tag, textContent = "", className = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent, className }));
}

class Queue {
  /** @type {Upload[]} */ waiting = [];
  /** @type {Upload[]} Those that the brake has refused. */ braked = [];
  /** @type {Map<XMLHttpRequest, number>} How much each has sent. */ running = new Map();
  panel = find("#uploads");
  files = { all: 0, saved: 0 };
  bytes = { all: 0, done: 0 };

  /**
   * @param {string} directory
   * @param {() => unknown} refresh
   */
  constructor(directory, refresh) {
    this.directory = directory.replace(/\/?$/, "/");
    this.refresh = refresh;
    find("button", this.panel).onclick = () => this.stop();
  }

  /** @returns {void} */
  stop() {
    this.waiting = [];
    this.braked = [];
    if (this.running.size > 0) return [...this.running.keys()].forEach((request) => request.abort());
    this.panel.hidden = true;
    this.files = { all: 0, saved: 0 };
    this.bytes = { all: 0, done: 0 };
    find("ul", this.panel).replaceChildren();
  }

  /**
   * @param {Upload[]} uploads
   * @returns {void}
   */
  push(uploads) {
    for (const upload of uploads) {
      this.waiting.push(upload);
      this.bytes.all += upload.file?.size ?? 0;
    }
    while (this.running.size < atOnce && this.waiting.length > 0 && this.braked.length === 0) this.send(/** @type {Upload} */ (this.waiting.shift()));
    this.show();
  }

  /** @returns {void} */
  show() {
    const isBusy = this.running.size > 0;
    const sent = [...this.running.values()].reduce((sum, bytes) => sum + bytes, this.bytes.done);
    this.panel.hidden = false;
    find("h2", this.panel).textContent = `${isBusy ? "Uploading: saved" : "Saved"} ${this.files.saved} of ${this.files.all}`;
    find("button", this.panel).textContent = isBusy ? "Cancel" : "Close";
    Object.assign(find("progress", this.panel), { hidden: !isBusy, value: sent / (this.bytes.all || 1) });
  }

  /**
   * @param {string} name
   * @returns {HTMLElement}
   */
  row(name) {
    const row = add(find("ul", this.panel), "li");
    add(row, "bdi", name);
    return row;
  }

  /**
   * @param {Upload} upload
   * @returns {void}
   */
  send(upload) {
    const address = upload.address ?? this.directory + upload.path.split("/").map(encodeURIComponent).join("/");
    const waited = String(Math.round(performance.now() - upload.dropped));
    const query = new URLSearchParams({ seen: upload.seen, read: lastRead(address), modified: String(upload.file?.lastModified), waited });
    const request = new XMLHttpRequest();
    const row = this.row(upload.path);
    const share = add(row, "small", "0%");
    this.running.set(request, 0);
    request.open("PUT", `${address}?${query}${upload.insist ? "&insist" : ""}`);
    request.responseType = "json";
    request.upload.onprogress = ({ loaded, total }) => {
      share.textContent = `${Math.floor((100 * loaded) / (total || 1))}%`;
      if (this.running.has(request)) this.running.set(request, loaded);
      this.show();
    };
    request.onloadend = async () => {
      /** @type {Answer} */
      const answer = request.response ?? {};
      if (answer.receipt) await keep(answer.receipt).catch(console.error); // It is saved all the same.
      row.remove();
      this.running.delete(request);
      this.bytes.done += upload.file?.size ?? 0;
      if (answer.moment) noteRead(address, answer.moment);
      if (request.status === 200 && request.response) this.saved(upload, answer);
      else this.refused(upload, answer);
      this.push([]);
      if (this.running.size === 0) this.refresh();
    };
    request.send(upload.file);
  }

  /**
   * @param {Upload} upload
   * @param {Answer} answer
   * @returns {void}
   */
  saved(upload, { conflict, doubt }) {
    this.files.saved++;
    if (conflict) add(this.row(upload.path), "small", `Saved as a conflict copy, because ${conflict}.`, "warn");
    else if (doubt) add(this.row(upload.path), "small", `Saved, but doubted: ${doubt}.`, "warn");
  }

  /**
   * @param {Upload} upload
   * @param {Answer} answer
   * @returns {void}
   */
  refused(upload, { error = "It was interrupted.", question, braked }) {
    if (braked && this.braked.push(upload) > 1) return;
    const row = this.row(upload.path);
    add(row, "small", error, "bad");
    add(row, "button", braked ? "I mean it: go on" : question ? "Upload anyway" : "Try again", "plain").onclick = async () => {
      if (braked) await fetch(upload.address ?? this.directory, { method: "POST", body: new URLSearchParams({ do: "approve" }), redirect: "manual" });
      row.remove();
      this.push(braked ? this.braked.splice(0) : [{ ...upload, insist: upload.insist || question }]);
    };
  }
}

/**
 * Has a directory's page take the files that are dropped on it, or chosen.
 * @param {HTMLElement} main
 * @param {() => unknown} refresh Lists the directory again.
 * @returns {void}
 */
export function takeUploads(main, refresh) {
  const queue = new Queue(main.dataset.upload ?? "", refresh);
  const chooser = /** @type {HTMLInputElement} */ (find("#chooser"));
  const take = (/** @type {[string, File | null][]} */ files) => {
    queue.files.all += files.length;
    queue.push(files.map(([path, file]) => ({ path, file, seen: main.dataset.seen ?? "", dropped: performance.now() })));
  };
  find("#choose").onclick = () => chooser.click();
  chooser.onchange = () => {
    take([...(chooser.files ?? [])].map((file) => [file.name, file]));
    chooser.value = "";
  };
  addEventListener("beforeunload", (event) => queue.running.size + queue.braked.length > 0 && event.preventDefault());
  addEventListener("dragstart", (event) => event.target instanceof HTMLImageElement && event.preventDefault());
  addEventListener("dragleave", (event) => !event.relatedTarget && (find("#drop").hidden = true));
  addEventListener("dragover", (event) => {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    find("#drop").hidden = false;
  });
  addEventListener("drop", async (event) => {
    const items = [...(event.dataTransfer?.items ?? [])].filter((item) => item.kind === "file");
    if (items.length === 0) return;
    event.preventDefault();
    find("#drop").hidden = true;
    /** @type {[string, File | null][]} */
    const files = [];
    try {
      for (const { entry, file } of items.map((item) => ({ entry: item.webkitGetAsEntry(), file: item.getAsFile() }))) {
        if (entry) for await (const found of walk(entry)) files.push(found);
        else if (file) files.push([file.name, file]);
      }
      take(files);
    } catch (error) {
      add(queue.row("Some of that cannot be read, so none of it was uploaded"), "small", String(error), "bad");
      queue.show();
    }
  });
}

/** @type {Queue | undefined} */
let again;

/**
 * Has the page of what is to settle list the uploads that a restore has lost.
 * @param {import("./receipts.js").Lost[]} lost
 * @param {() => unknown} refresh
 * @returns {void}
 */
export function showLost(lost, refresh) {
  const pattern = /** @type {HTMLTemplateElement} */ (find("#lost"));
  document.querySelectorAll(".lost").forEach((card) => card.remove());
  document.querySelector("#settled")?.toggleAttribute("hidden", lost.length > 0);
  for (const { kept, name, address } of lost) {
    const card = document.importNode(pattern.content, true);
    const chooser = /** @type {HTMLInputElement} */ (find("input", card));
    find("bdi", card).textContent = name;
    find("[name=forget]", card).onclick = () => forget(kept).then(refresh);
    Object.assign(find("[name=again]", card), { hidden: !address, onclick: () => chooser.click() });
    chooser.onchange = () => {
      again ??= new Queue("/", refresh);
      again.files.all++;
      again.push([...(chooser.files ?? [])].map((file) => ({ path: name, address, file, seen: "", dropped: performance.now() })));
    };
    pattern.before(card);
  }
}
