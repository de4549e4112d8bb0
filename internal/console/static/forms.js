// @ts-check

// A second click would drop the first one's answer, which may have a token that is shown only once.
let isSending = false;
addEventListener("pageshow", () => (isSending = false));
addEventListener("submit", (event) => {
  if (isSending) event.preventDefault();
  isSending ||= event.target instanceof HTMLFormElement && event.target.method === "post";
});
addEventListener("keydown", (event) => (isSending &&= event.key !== "Escape")); // That stops the page from loading.

addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement && target.id === "tick-all") {
    for (const box of target.form?.querySelectorAll("input") ?? []) box.checked = true;
  }
});
