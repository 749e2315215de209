# Forwarding takes one hop, and only the first process retries

## Problem

A process that forwards a request must not wait out a paused owner, so it gives up when the slot moves and tries the new
owner. The abandoned copy still sits in the paused process's socket. If that process wakes and routes the copy like any
other request, it runs after the client got its answer. An idempotency key covers a transaction, but not a delete, nor
a transaction on a session that has since been deleted and created again.

## Options

These were reasoned through, not measured.

1. **A hop count, with every process retrying.** Fewer round trips while maps disagree, but it allows the late copy
   above, and retries multiply across hops.
2. **Redirects.** No forwarding code, but every client must then follow them and retry safely.
3. **One hop, bound to the slot's assignment version.** The receiver runs the copy once, and only if it holds exactly
   that assignment. Once a later owner has opened the session, the shard refuses the older assignment and its epoch.

## Choice

Option 3. After an attempt whose reply was lost, the outcome stays `unknown` even if a later attempt fails cleanly.
That is sometimes more cautious than necessary, and never wrong.

Status, snapshots and exports are not forwarded: they read the shard or a pin, so they work while the owner is down. A
clone goes to the owner of its target. Forwarding first used pooled HTTP/1.1 connections; [client-failover.md](client-failover.md) moved small requests to HTTP/2.
