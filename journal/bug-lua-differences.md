# Lesser differences from Valkey's Lua

A model found these, testing scripts beside Valkey. `rawget(_G, 'redis')` was nil, as globals are read-only views. It now reads through those, which `TestRawgetSeesGlobalsAndLibraries` checks.

Three are still open, and `TestLuaStillDiffersFromValkeys` in `internal/redis/script` shows them:

- `cjson.encode` orders an object's fields otherwise. That matters if a script builds an imported member's text again, for `ZREM`. Valkey's order comes from the collisions in its hash tables, so matching it takes that table in the interpreter. That was not tried.
- Arithmetic on the string `inf` [gives an error](bug-tonumber-of-inf.md).
- `cjson.new` is missing, as a run has one set of settings.
