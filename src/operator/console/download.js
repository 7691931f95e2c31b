// Saves the files of download links. The browser's default action would navigate to an error response.

import { fetchResource } from "./api.js";
import { createBlock, createElement } from "./dom.js";

/** A gateway's host may first have to copy a record from each archive over a slow link. */
const DOWNLOAD_TIMEOUT_MS = 600_000;
/** The browser reads an object URL asynchronously after the click. */
const OBJECT_URL_LIFETIME_MS = 60_000;

/**
 * Handles a click on a link to the API that has a `download` attribute, and ignores other clicks.
 * @param {MouseEvent} event @param {HTMLElement} errorNotice Shows a failure until the next download.
 */
export async function handleDownloadClick(event, errorNotice) {
  if (!(event.target instanceof HTMLAnchorElement) || !event.target.download) return;
  event.preventDefault();
  // A poll can reuse the link for another record while the request is pending.
  const { download: fileName, pathname } = event.target;
  errorNotice.replaceChildren();
  try {
    const response = await fetchResource(pathname.replace("/api/v1/", ""), DOWNLOAD_TIMEOUT_MS);
    const objectUrl = URL.createObjectURL(await response.blob());
    createElement("a", { href: objectUrl, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(objectUrl), OBJECT_URL_LIFETIME_MS);
  } catch (error) {
    const { message } = /** @type {Error} */ (error);
    errorNotice.replaceChildren(createBlock("warning", `The download of ${fileName} failed. ${message}`));
  }
}
