# The test of a repeated `retry_now` failed now and then

## Who found it

CI, in one run on a commit that had passed before.

## How it showed

`workflow_tree::repeat_of_retry_now_on_the_next_owner_leaves_the_later_backoff` expected the status `waiting` and got `running`.

## Cause

The test waited until the journal had the second failed attempt, and then read the status. A workflow commits the attempt's entry first and its suspension afterwards, so
`running` is the right answer in between. The system was right.

## Fix

The test also waits until the workflow lists its backoff, as it does before the first request. It still requires `waiting` from the repeated request, and now also that no third attempt has run.
