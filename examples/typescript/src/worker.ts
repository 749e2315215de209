/** Run it with `npm start -- http://127.0.0.1:7400`. */

import { app } from "./app.js";

await app.runWorker(process.argv.slice(2), { token: process.env.QUIRELOG_TOKEN });
