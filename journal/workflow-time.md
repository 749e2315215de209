# A workflow's time after a timer

## Problem

The [audit](audit.md) reported two timers whose next step read a time 15 s before the deadline. The owners' clocks had been set
back by 20 s between the expiry and that step. Neither timer was early in true time, so the rule could have been called wrong. But a
failover to a machine with a slower clock does the same, and a posting after a timer for midnight would be dated in the
closed period. That is a wrong result under the defaults.

## Options

These were reasoned through, not measured.

| Option | Result |
| --- | --- |
| Promise only that the clock has *reached* the deadline | True, and leaves the misdated posting |
| Compare again when the expiry commits | Misses a change or a failover before any later step. The expiry has also been delivered to the function by then |
| Hold the workflow until the clock is back at the deadline | The clock can change between that check and SQL's own reading |
| A clock that never goes back, for the process or the session | One wrong jump ahead would freeze every timer and prune idempotency keys early |
| The workflow's time is at least the latest deadline that has expired | Chosen |

The bound comes from the journal, so replay restores it and no format changes. The VFS gives SQL that time, which also lets
`TestEngine`'s clock reach `date('now')` in workflow steps. Wake times, retention and the session's journal stay on the owner's clock.
`continue_as_new` empties the journal, so it sets the wake time to the bound instead.
