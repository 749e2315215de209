/**
 * The token is in `sessionStorage`, so only this tab has it, and only until it is closed.
 *
 * Browsers copy that storage: for a duplicated or restored tab, and for a page in the back/forward cache. So a sign-out stores a
 * new id in `localStorage`, which all copies share, and a token counts only under the id that it was stored with.
 */

const STORAGE_KEY = "quirelog-token";
const SIGN_OUT_ID_KEY = "quirelog-sign-out-id";

function getSignOutId() {
  return localStorage.getItem(SIGN_OUT_ID_KEY) ?? "";
}

export function getToken() {
  if ((sessionStorage.getItem(SIGN_OUT_ID_KEY) ?? "") !== getSignOutId()) {
    clearToken();
  }
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(SIGN_OUT_ID_KEY, getSignOutId());
  sessionStorage.setItem(STORAGE_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(STORAGE_KEY);
  sessionStorage.removeItem(SIGN_OUT_ID_KEY);
}

/** Ends the access of every tab and cached page of this browser. The reload drops all data that was read with the token. */
export function signOut() {
  localStorage.setItem(SIGN_OUT_ID_KEY, crypto.getRandomValues(new Uint32Array(2)).join("-"));
  clearToken();
  location.reload();
}

/** Drops this page's data after a sign-out in another page. */
export function reloadAfterSignOut() {
  const signOutId = getSignOutId();
  const reloadIfSignedOut = () => {
    if (getSignOutId() !== signOutId) {
      document.body.replaceChildren();
      location.reload();
    }
  };
  addEventListener("storage", reloadIfSignedOut);
  addEventListener("pageshow", reloadIfSignedOut);
}
