/** Buttons, forms and groups of links. All are native elements, so they work by keyboard. */

/** @import { Attributes, Child } from "../core/dom.js" */
/** @import { Parameters } from "../core/location.js" */

import { createElement } from "../core/dom.js";
import { formatChangedLink, openLink } from "../core/location.js";

/**
 * @param {string} label
 * @param {() => void} handleClick
 * @param {"" | "primary" | "danger" | "quiet"} [style]
 */
export function createButton(label, handleClick, style = "") {
  return createElement("button", { type: "button", class: style, click: handleClick }, label);
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export function createField(label, control) {
  return createElement("label", { class: "field" }, createElement("span", {}, label), control);
}

/**
 * @param {Attributes} attributes
 * @param {(values: Parameters) => void} handleSubmit
 * @param {(Child | Child[])[]} children
 */
export function createForm(attributes, handleSubmit, ...children) {
  const form = createElement("form", { autocomplete: "off", spellcheck: "false", ...attributes }, ...children);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])));
  });
  return form;
}

/**
 * A form whose fields are parameters of the current page. Submitting it returns to the first page of results.
 * @param {{ name: string, label: string, placeholder: string }[]} fields
 * @param {Parameters} parameters
 * @param {string} buttonLabel
 * @param {() => Parameters} [getOtherValues] Fields outside the form that it applies too.
 */
export function createFilterForm(fields, parameters, buttonLabel, getOtherValues) {
  return createForm(
    { class: "filters" },
    (values) => openLink(formatChangedLink({ ...getOtherValues?.(), ...values, cursor: undefined })),
    fields.map(({ name, label, placeholder }) =>
      createField(label, createElement("input", { name, placeholder, value: parameters[name] })),
    ),
    createElement("button", {}, buttonLabel),
  );
}

/**
 * @param {"tabs" | "segments"} style
 * @param {string} groupLabel
 * @param {{ label: string, href: string, isCurrent: boolean }[]} links
 */
export function createLinkGroup(style, groupLabel, links) {
  return createElement(
    "nav",
    { class: style, "aria-label": groupLabel },
    links.map(({ label, href, isCurrent }) => createElement("a", { href, "aria-current": isCurrent && "true" }, label)),
  );
}

/**
 * Links that choose the value of one parameter of the current page.
 * @param {string} groupLabel
 * @param {string} name
 * @param {string} currentValue
 * @param {Record<string, string>} labelsByValue
 */
export function createChoice(groupLabel, name, currentValue, labelsByValue) {
  const links = Object.entries(labelsByValue).map(([value, label]) => ({
    label,
    href: formatChangedLink({ [name]: value, cursor: undefined }),
    isCurrent: value === currentValue,
  }));
  return createLinkGroup("segments", groupLabel, links);
}
