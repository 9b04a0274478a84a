# `acl_check_cmd` ignored a user's patterns

A model found it, testing rights and scripts, with `test/faults/access/acl_check_cmd_ignores_patterns.py`. For a user held to `cart:*`, it said that a `SET` of a balance was allowed. The write itself was refused.

**Cause.** The check got only the command's name.

**Fix.** It gets all the words, and puts them through the checks of a real call. A first version also refused a wrong number of arguments, but Valkey turned out to allow that.

**Test.** `TestACLCheckCmdKnowsTheUsersPatterns` in `internal/redis/command`.
