# Numbers in the TypeScript client

## Problem

A model that reviewed 0.3.0 as an application team called the API with `fetch`. It read 9007199254740993 as ...992, and `100 / ?` with `8.0` gave 12. `JSON.parse` rounds
to a double, and `JSON.stringify` writes a whole double as an integer. Node 20 has neither `JSON.rawJSON` nor the source text in a reviver.

## Which JavaScript type

| Option | Verdict |
| --- | --- |
| INTEGER is always a `bigint`, and REAL a `number` | The only mapping without a loss, so it exists, as `usesBigInts`. Not the default: `row.cents - 100` throws, and so does `JSON.stringify(row)` |
| Every `number` binds as a REAL | Not built. `? / 2` on cents would become a fraction, and a TEXT column would store "8.0" |
| A whole REAL is read as a wrapper object | Not built. One column would hold 10.5 as a number and 10.0 as an object, and `price === 10` would be false without an error |
| A `number` wherever it is exact, and `Real` for a whole REAL parameter | The default |

The default has one loss, which the manual states: a whole REAL that is read and bound again is an INTEGER. A whole `number` between 2^53 and 2^63 is refused as a parameter. It may be a rounded id, and an
INTEGER column would store it without an error.

## Parsing

A regular expression looks for 16 digits after a separator. Without a match, `JSON.parse` is exact. With one, a scan replaces only the long numbers by strings with a random prefix, `JSON.parse` runs on that, and a walk
puts them back. So the native parser still validates everything, and no second parser exists. Milliseconds of CPU for a result of 300,000 rows and 33 MB, three runs at a load average of about 90:

| Step | Runs |
| --- | --- |
| `JSON.parse` alone | 630, 315, 350 |
| The client's parse and conversion, by default | 452, 448, 372 |
| With `usesBigInts`, which scans every number | 665, 614, 531 |

Passing a row of plain parameters to `JSON.stringify`, instead of joining their texts, took 179, 249 and 150 ms for 100,000 statements, against 195, 277 and 215. That is within the noise, so it was dropped.
