// @ts-check

/** @returns {Promise<void>} */
async function refresh() {
  const response = await fetch("/live").catch(() => undefined);
  if (response?.status === 401) return location.reload();
  const [live, stale] = ["live", "stale"].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
  stale.hidden = Boolean(response?.ok);
  if (response?.ok) live.innerHTML = await response.text();
}

setInterval(refresh, 2000);
