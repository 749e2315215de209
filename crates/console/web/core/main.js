/** The entry point. */

import { IS_EXACT_JSON_SUPPORTED } from "../api/exact-json.js";
import { reloadAfterSignOut } from "../api/token.js";
import { createHeader } from "../components/header.js";
import { createNotice } from "../components/notice.js";
import { createElement } from "./dom.js";
import { startRouter } from "./router.js";

const main = createElement("main", { tabindex: -1 });
const header = createHeader();
document.body.append(header.element, main);
reloadAfterSignOut();

if (IS_EXACT_JSON_SUPPORTED) {
  startRouter(main, header.update);
} else {
  const advice = "It would round large integers. Use Chrome or Edge 123, Firefox 135, Safari 18.4, or a later version.";
  main.append(createNotice("error", "This browser is too old", advice));
}
