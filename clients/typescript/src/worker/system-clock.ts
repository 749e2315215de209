/** Shows workflow code the time of its last event in place of the system clock, so that a replay reads the same value. */

import { findBranch } from "./scope.js";

function findRecordedTime(): number | undefined {
  const run = findBranch()?.run;
  return run?.isInTurn ? run.timeMs : undefined;
}

/** Other code reads the real clock. */
export function wrapSystemClock(): void {
  const readRealClock = Date.now;
  Date.now = () => findRecordedTime() ?? readRealClock();
  globalThis.Date = new Proxy(Date, {
    apply: () => new Date().toString(),
    construct(target, parameters, subclass) {
      const timeMs = parameters.length === 0 ? findRecordedTime() : undefined;
      return Reflect.construct(
        target,
        timeMs === undefined ? parameters : [timeMs],
        subclass === Date ? target : subclass,
      );
    },
  });
  Date.prototype.constructor = Date;
  wrapDateTimeFormat();
}

/** Without a date, its methods format the current time. */
function wrapDateTimeFormat(): void {
  const { prototype } = Intl.DateTimeFormat;
  const { formatToParts } = prototype;
  const getFormat = Object.getOwnPropertyDescriptor(prototype, "format")?.get as () => typeof prototype.format;
  const wrappers = new WeakMap<object, typeof prototype.format>();
  Object.defineProperty(prototype, "format", {
    get() {
      const format = getFormat.call(this);
      if (!wrappers.has(format)) {
        wrappers.set(format, (date = findRecordedTime()) => format(date));
      }
      return wrappers.get(format);
    },
  });
  prototype.formatToParts = function (date = findRecordedTime()) {
    return formatToParts.call(this, date);
  };
}
