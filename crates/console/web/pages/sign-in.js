/** Replaces any page whose request lacks a valid token. The URL stays, so that page follows. */

/** @import { View } from "../core/location.js" */

import { checkToken } from "../api/cluster.js";
import { clearToken, getToken, setToken } from "../api/token.js";
import { createField, createForm } from "../components/controls.js";
import { createHint } from "../components/layout.js";
import { createErrorNotice, createNotice } from "../components/notice.js";
import { createElement, setChildren } from "../core/dom.js";
import { refreshPage } from "../core/location.js";

/** @returns {View} */
export function renderSignIn() {
  const status = createElement(
    "div",
    {},
    getToken() !== null && createNotice("warning", "Your token is no longer valid"),
  );
  clearToken();
  const input = createElement("input", { type: "password", required: true, autofocus: true });
  const signIn = async () => {
    const token = input.value.trim();
    try {
      if (!/^[!-~]+$/.test(token)) {
        throw new Error("A token has only ASCII characters, and no spaces.");
      }
      await checkToken(token);
      setToken(token);
      refreshPage();
    } catch (error) {
      setChildren(status, createErrorNotice(error));
    }
  };
  const form = createForm(
    { class: "card sign-in" },
    signIn,
    createElement("h1", {}, "Sign in"),
    createField("Token", input),
    status,
    createElement("button", { class: "primary" }, "Sign in"),
    createHint("The token stays in this tab until you close it. It decides what you can see and change."),
  );
  return { title: "Sign in", content: [form] };
}
