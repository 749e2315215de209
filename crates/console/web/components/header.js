/** The bar at the top of every page. */

import { getToken, signOut } from "../api/token.js";
import { createElement } from "../core/dom.js";
import { formatLink, getLocation, openLink } from "../core/location.js";
import { createButton, createForm } from "./controls.js";

const THEME_KEY = "quirelog-theme";
const SECTIONS = [
  { label: "Workflows", pages: ["workflows", "workflow", ""] },
  { label: "Sessions", pages: ["sessions", "session"] },
  { label: "Cluster", pages: ["cluster"] },
];

export function createHeader() {
  const links = SECTIONS.map(({ label, pages }) => createElement("a", { href: formatLink(pages[0] ?? "") }, label));
  const signOutButton = createButton("Sign out", signOut, "quiet");
  const element = createElement(
    "header",
    { class: "top-bar" },
    createElement(
      "span",
      { class: "brand" },
      createElement("img", { src: "/ui/styles/icon.svg", alt: "" }),
      "Quirelog",
    ),
    createElement("nav", { "aria-label": "Sections" }, links),
    createSessionFinder(),
    createButton("Light / dark", toggleTheme, "quiet"),
    signOutButton,
  );
  const update = () => {
    const { page } = getLocation();
    for (const [index, link] of links.entries()) {
      link.ariaCurrent = SECTIONS[index]?.pages.includes(page) ? "page" : null;
    }
    signOutButton.hidden = getToken() === null;
  };
  document.documentElement.style.colorScheme = localStorage.getItem(THEME_KEY) ?? "";
  update();
  return { element, update };
}

function createSessionFinder() {
  const label = "Find a session";
  const input = createElement("input", { type: "search", "aria-label": label, placeholder: `${label}  ( / )` });
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !(event.target instanceof Element && event.target.closest("input, textarea, dialog"))) {
      event.preventDefault();
      input.focus();
    }
  });
  const findSessions = () => {
    openLink(formatLink("sessions", { prefix: input.value }));
    input.value = "";
    input.blur();
  };
  return createForm({ role: "search" }, findSessions, input);
}

function toggleTheme() {
  const { style } = document.documentElement;
  const isDark = style.colorScheme ? style.colorScheme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  style.colorScheme = isDark ? "light" : "dark";
  localStorage.setItem(THEME_KEY, style.colorScheme);
}
