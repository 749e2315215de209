# Five replicas stopped where three would not, beside two dead nodes

Both outages were found on real processes, with two of five store nodes down. Neither lost a step.

## A change to three replicas removed a live voter first

The control group counts a dead node as healthy for five minutes, so a placement of three may keep one. The leader then had two surplus voters, one live and one dead, and removed the one with the lower id. It checked only
that the *placement* had a live majority. Without the live one the group had two of four, and no leader until a dead node returned: two or three of six shards in each of two runs, and none with one dead node.

A voter that does not keep up now leaves first. That never lowers the margin, and once none is left, the placement's majority is one of every remaining membership.

The change still opens an ensemble of three whose members may have died within the last second. Two such deaths stall its collections, as they would a second later with three replicas. No design removes that: every change has a moment from which
two of the three are a quorum, and a death just before it cannot be told from one just after. Asking the members first only moves that moment.

## Two planned stops released each other

A replica released its restriction when any partner announced a stop. Among three that is right, since nobody stays who could verify it. Among five, both machines of a zone released each other when they got SIGTERM, although the third
node stayed. After their reboot the shards waited for the dead zone. SIGKILL in the same situation resumed in 2 s, so a clean shutdown was worse than a crash.

| Option | Verdict |
| --- | --- |
| Release nobody at a planned stop | The shard would wait for the stopped node after the zone's return |
| A stopping replica keeps its restriction while one partner stays | Covers only signals that arrive within one heartbeat. The second node has otherwise been released already |
| Also, a stopping replica restricts itself to a partner that is stopping, or whose registration it holds | Chosen. The node that stays registers both jointly |

Only the time of a restriction changed, and the model check lets a replica take one at any time. With three voters each rule is the former one.

## What remains

Two restored disks and a silent third voter are three faults, so the other four go on, and the serving processes stop the shard as rolled back. The third voter then never catches up, since its committed log conflicts with the leader's.
A forced recovery on all five chose the later term and lost its steps. One with that voter as the only survivor lost none, and the runbook now says so.
That loss is an open bug. An untried fix, from a second reader: the survivors can see that a log conflicts with the chosen one below its own commit index, and could refuse until the operator names one of them.
