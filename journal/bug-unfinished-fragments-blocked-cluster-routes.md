# Unfinished stream messages of one token blocked the cluster routes and other workers

**Found by** an independent model tester of tokens and tenants.

**How it showed.** A dozen streams sent 64 MiB of first fragments and then only pings. Every route without a session got 429, and another tenant's worker was disconnected.

**Cause.** All fragments and all those routes shared one key of the request memory, and an unfinished message had no timer.

**Fix.** Work without a session is charged to its token. An unfinished message has the transfer timer of a request body. When that expires the message is discarded and the stream stays open, because the protocol lets a client abandon a message.

**Test.** `security::unfinished_messages_of_one_token_leave_the_memory_of_the_others`, `stream::unfinished_message_loses_its_memory_although_pings_continue` and `parser_fuzz::stream_message_is_joined_and_parsed_in_linear_time_and_memory`.

**Cost.** None measured.
