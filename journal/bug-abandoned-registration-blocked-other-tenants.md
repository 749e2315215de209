# Abandoned registrations of one tenant blocked every other tenant's

**Found by** an independent model tester of tokens and tenants.

**How it showed.** Four registrations with hours of slow scripts, whose clients had left, held all threads for trials.

**Cause.** All trials shared the four threads of one key, and were never cancelled.

**Fix.** A trial takes a thread of its token, and stops when its client leaves.

**Test.** `security::endless_trials_of_one_token_do_not_delay_the_registration_of_another`.

**Cost.** None.
