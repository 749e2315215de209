/** The token is in `sessionStorage`, so only this tab has it, and only until it is closed. */

const STORAGE_KEY = "quirelog-token";

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY);
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(STORAGE_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(STORAGE_KEY);
}
