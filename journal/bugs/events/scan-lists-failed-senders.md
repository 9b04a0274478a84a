# A limited user's scan listed keys that they could not read

A model found it, testing rights and scripts, with `test/faults/access/star_pattern_lists_failed_senders.py`. A user with the pattern `*` saw the names of feeds, and of the users whose sends had failed.

**Cause.** A scan's `MATCH` only had to lie within a pattern. The rule that a wildcard does not reach those keys was checked nowhere.

**Fix.** The user's patterns travel in the `MATCH`, as they do in a script's source, and the scan applies the same test as any command. Outside a script that needs format 7, as an earlier node would find no key at all.

**Tests.** `TestALimitedUsersScanLeavesOutWhatTheyCannotRead` in `internal/redis/command`, and `TestALimitedUserLearnsNothingOfOtherKeys` in `internal/redis/server`.
