# Starts and pauses during a deployment

## Problem

During a rollout, 40 of 60 starts of a new workflow got `invalid_request`: the session's owner checked the name and input against its own code, and
two of three owners still ran the old release. The tests replaced all processes before they started a new workflow, so they never saw it.

## Who decides whether a start is valid

| Option | Why not |
| --- | --- |
| Accept every name | A typo would wait for ever, and programs rely on the 400 |
| Answer `unavailable` until the owner is replaced | A rollout takes longer than a client retries |
| Store the names in the control group | A logged command and a larger map for a rare case, and names alone do not cover a new form of input |
| Ask every process about each rejected start | One bad request becomes sixty |

Chosen: each process fetches the description of every other once, when that one joins. A start that the owner rejects goes to one process of each
other release that has the name, so outside a rollout it goes to none. An accepted start is stored, and waits or pauses until matching code owns the session.

That still refused starts once a rollback was complete, while the clients had not been rolled back yet. So processes also pass on the names that they have
seen, for a day. The input of such a start is unchecked. A stop of all serving processes forgets the names.

Releases are told apart by a hash of the executable's size and first MiB, which holds the linker's build id. A declared version is not enough,
because many applications never raise theirs.

## Pauses

A mismatch with the journal already resumed by itself, since a dry run shows whether the code matches. A panic inside a step did not, because a dry run
runs no step: rolling back a release that panicked left its workflows paused. A pause now stores the release, and any other release tries once. A hang
still needs `resume`, because each attempt that hangs again costs a thread and reopens the session.

## Result

On 50,000 ledgers, two runs of a rollout, a rollback and a roll forward accepted all 20,561 starts of the new release's workflow, and ran each once. The rollback paused
50,000 closes. The last had resumed 10.2 s and 12.5 s after the roll forward ended. The starts that waited for their code took about 20 s more, because their backoff
reaches a minute and no index lists them for a new owner.
