// What the pages do without asking the server. They can be read and used without it, but for uploads.

import { fetchPage, find } from "./page.js";
import { noteRead } from "./reads.js";
import { lostUploads } from "./receipts.js";
import { showLost, takeUploads } from "./upload.js";

const main = find("main");
const previewBytes = 1 << 20;

/** @type {Record<string, (target: HTMLElement) => unknown>} */
const clicks = {
  "[data-open]": (button) => /** @type {HTMLDialogElement} */ (find(`#${button.dataset.open}`)).showModal(),
  "[data-close]": (button) => button.closest("dialog")?.close(),
  "[data-back]": () => history.back(),
  "[data-layout]": (button) => {
    find("#listing").className = button.dataset.layout ?? "";
    document.cookie = `vouch-layout=${button.dataset.layout}; path=/; max-age=31536000; samesite=lax`;
  },
  "[data-copy]": async (button) => {
    const address = /** @type {HTMLInputElement} */ (button.previousElementSibling);
    address.select();
    await navigator.clipboard.writeText(address.value);
    button.textContent = "Copied";
  },
};

addEventListener("click", ({ target }) => {
  for (const [selector, act] of Object.entries(clicks)) {
    const hit = target instanceof Element && target.closest(selector);
    if (hit instanceof HTMLElement) act(hit);
  }
});

for (const type of ["click", "auxclick"]) {
  addEventListener(type, ({ target }) => {
    const link = target instanceof Element && target.closest("[data-read]");
    if (link instanceof HTMLAnchorElement && link.dataset.read) noteRead(link.pathname, link.dataset.read);
  });
}

/**
 * Moves the focus among a listing's files.
 * @param {string} key
 * @returns {boolean} Whether the key does that.
 */
function step(key) {
  const names = [.../** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(".name[href]"))];
  if (names.length === 0) return false;
  const columns = getComputedStyle(find("#items")).gridTemplateColumns.split(" ").length;
  const by = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns }[key];
  const at = names.findIndex((name) => name.parentElement?.contains(document.activeElement));
  if (by) names[at < 0 ? 0 : at + by]?.focus();
  return by !== undefined;
}

addEventListener("keydown", (event) => {
  const isTaken = event.target instanceof Element && event.target.closest("input, select, video, audio, dialog");
  if (isTaken || event.altKey || event.ctrlKey || event.metaKey) return;
  const selector = { ArrowLeft: "[rel=prev]", ArrowRight: "[rel=next]", Backspace: ".crumbs a:last-child" }[event.key];
  const link = selector && document.querySelector(selector);
  if (link instanceof HTMLElement) link.click();
  else if (event.key === "/" && document.querySelector("[name=q]")) find("[name=q]").focus();
  else if (!step(event.key)) return;
  event.preventDefault();
});

/**
 * A picture or a film that cannot be shown gives way to its icon.
 * @param {EventTarget | null} media
 * @returns {void}
 */
function settle(media) {
  if (media instanceof HTMLMediaElement && media.error) media.remove();
  if (!(media instanceof HTMLImageElement && media.complete && media.currentSrc && main.contains(media))) return;
  if (media.naturalWidth) media.classList.add("loaded");
  else media.remove();
}

for (const type of ["load", "error"]) document.addEventListener(type, ({ target }) => settle(target), true);
document.querySelectorAll("img, video, audio").forEach(settle);

/**
 * Shows the start of a file as text.
 * @param {HTMLElement} frame
 * @returns {Promise<void>}
 */
async function preview(frame) {
  const response = await fetch(frame.dataset.text ?? "", { headers: { Range: `bytes=0-${previewBytes - 1}` } });
  if (!response.ok) throw new Error(response.statusText);
  const bytes = await response.blob();
  const reader = new FileReader(); // It heeds a byte order mark.
  reader.onload = () => (frame.textContent = reader.result + (bytes.size < previewBytes ? "" : "\n\n… Download the file for the rest."));
  reader.readAsText(bytes);
}

const frame = document.querySelector("[data-text]");
if (frame instanceof HTMLElement) preview(frame).catch(() => frame.remove());

const localTime = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "short" });
for (const time of document.querySelectorAll("time")) {
  time.title = localTime.format(new Date(time.dateTime));
  if (time.textContent === time.dateTime) time.textContent = time.title;
}

const scrolling = new IntersectionObserver(
  async ([{ target, isIntersecting }]) => {
    if (!isIntersecting || !(target instanceof HTMLAnchorElement)) return;
    scrolling.disconnect();
    const page = await fetchPage(target.href);
    if (!target.isConnected) return;
    find("#items").append(...find("#items", page).children);
    target.replaceWith(page.querySelector("#more") ?? "");
    watchEnd();
  },
  { rootMargin: "1200px" },
);

/** @returns {void} */
function watchEnd() {
  scrolling.disconnect();
  document.querySelectorAll("#more").forEach((more) => scrolling.observe(more));
}

watchEnd();

if (main.dataset.upload) {
  takeUploads(main, async () => {
    const page = await fetchPage(location.pathname);
    find("#listing").replaceWith(find("#listing", page));
    main.dataset.seen = find("main", page).dataset.seen;
    watchEnd();
  });
}

/**
 * Counting asks every folder, so it is done at most once a minute.
 * @param {HTMLElement} badge
 * @returns {Promise<void>}
 */
async function showCount(badge) {
  if (main.dataset.count || Date.now() - Number(sessionStorage.getItem("counted")) > 60_000) {
    sessionStorage.setItem("count", main.dataset.count ?? String(await (await fetch("/attention?count")).json()));
    sessionStorage.setItem("counted", String(Date.now()));
  }
  const lost = await lostUploads().catch((error) => (console.error(error), []));
  if (main.dataset.count) showLost(lost, () => showCount(badge));
  badge.textContent = String(Number(sessionStorage.getItem("count")) + lost.length);
  badge.hidden = badge.textContent === "0";
}

if (document.querySelector("#count")) showCount(find("#count"));
