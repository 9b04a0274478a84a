# Rewriting the manual

## The problem

The manual had grown to 67,000 words. Each fix had added its rule to the nearest page, and pages had been kept short by compressing their sentences. A model that built and ran a shop from the manual found it exact, but could not follow its known issues or much of its page on failures. Words such as lane, cell and mark appeared before anything explained them.

## Options

Compressing further is what had made the pages unreadable. Deleting the detail would have lost rules that are written nowhere else. So each passage was sorted by who acts on it:

| Who | Where it went |
|---|---|
| A user or an operator | `docs/`, written again in whole sentences |
| Someone who changes the code | `docs/contributing/`, mostly as it was |
| Nobody, as for most timers | [The journal](timers.md) |

The page on failures went from 7,200 words to 2,700 that way, and now starts from what an operator sees. Architecture went from 6,200 to 3,400, mainly by leaving out the rules that single bugs had added.

Status, logs and metrics still say cell and lane. Renaming those would have broken dashboards and alerts. So the glossary explains them, and the users' pages say shard, replica and home instead.

## What running it showed

The examples were run as printed against `homestead dev`. A cluster with TLS was also taken from `init` through both kinds of restore. That found one step that the old manual lacked too: after `restore-folders`, `[backup]` needs a new URL, or every backup fails.
