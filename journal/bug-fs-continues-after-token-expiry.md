# `spate fs` went on through a tree after its token had expired

**Found by** a tester, as an untried lead.

**Symptom.** The token expired during `ls -R` or `du` of 7,500 directories. Each was still running after 70 s, and had written over 400 lines to its standard error.

**Cause.** A refused token counted as the failure of one entry. Each remaining entry then cost three refused handshakes.

**Fix.** It ends the command, as an outage does. On a real cluster, `ls -R`, `du`, `chmod -R`, `mv` and `rm` then exited with 1 within a second of the expiry. `put -f` kept the old bytes, `put` left only its temporary file for the collector, and a `cat` in progress completed.

**Cost.** A command no longer continues if the token is replaced only after that refusal. It had already failed.

**Test.** `RefusedTokenIT.fsCommandEndsAtTheFirstRefusal` fails without the fix.
