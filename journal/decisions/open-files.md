# Sharing out open files

## Problem

With a limit of 1,024 files, 1,074 idle clients made a node exit at its next checkpoint. The limit of 20,000 connections took no account of the process's own. The monitoring port had no limit at all, and 1,024 silent connections to the peer port kept real peers waiting.

## Options

| Option | Verdict |
|---|---|
| Refuse to start with a low limit | It must be above 20,000 even for a small node, and says nothing of one that is lowered later. |
| Close idle clients after a time | Pools keep idle connections on purpose, a closed one loses its `WATCH`, and a quick leak wins anyway. |
| Count the open files, and admit by what is left | Counting takes a file and a walk over all the others, and the store's needs come later. |
| **A fixed share of the limit for each use** | One system call, made at each accept and every 50 ms. |

Operators cannot be told from others until they log in, so connections past the limit wait in a lobby where they can do that. It also means that a TLS client can read its refusal, which used to be sent in the clear. Lobbies evict their oldest, because a queue would be held by the very connections that leak.

When the limit falls below what is open, clients are shed, and the store waits for a file meanwhile instead of failing. Pebble's cache of open tables cannot be resized, so it keeps the share that it had at the start.
