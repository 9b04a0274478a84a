# Credentials that change while a node runs

Changing a password or a certificate took a restart of every node, and any writer could delete any key.

## Noticing a change

A process looks at its files with `stat` once a second, and loads them when two looks in a row agree. It loads them with the code that it starts with, so a reload accepts exactly what a start would.

inotify was the alternative. It needs care for each way in which tools replace a file: by a rename, in place, or by swapping a link to a folder, as Kubernetes does. It also misses changes on network file systems. Seven calls a second cost nothing.

A file that is cut short can still be valid TOML. `init` therefore writes a user's `keys` before its `right`, so that no prefix of the file gives a user more than the whole does.

## Open connections

Nothing is pushed to them. The users are an immutable table behind one pointer, and a connection compares that pointer each time its task wakes. That is one load for each batch of requests, and leaves no race with a sign-in that is under way. The patrol wakes idle ones. The transport does the same with its TLS settings, in the sweep that it already had.

A connection stays signed in when its password is withdrawn, as in Valkey. Closing it would be safer after a leak, but then no rotation could be free of errors: stock libraries send a pipeline again when its connection closes.

Peers' open connections are judged again under new settings, so that a revocation takes effect. Expiry is left out of that. A connection may well be older than a short-lived certificate, and every renewal would then cut all links at once.

At first such a connection was closed on the spot. Dropping a former authority then cut every link at once, and 4 of 18 busy clients got `UNKNOWN`. Now a process stops sending on it, dials again, and closes it a second later. It does the same as soon as its own certificate comes from another issuer, so by the time that the old authority is dropped, few connections rest on it.

## Patterns in scripts

The socket can check every key but those that a script does not declare. Those are known only at the home, which may be in another region. A script can also be sent with `HS.SEND`, and run much later.

| Option | Why not |
|---|---|
| Refuse undeclared keys to such users | BullMQ uses them, and a queue's worker is just the user that one would hold to a prefix. |
| Send the user's name, and look it up at the home | Nodes reload at different times, and a send outlives its user. |
| A field in the program | It changes the encoding of every call, and stored sends would need a second one. |

So the patterns are put before the script's source, in the same word, behind a zero byte that no Lua can begin with. They go wherever the command does, and only scripts of such users pay. The header is read once, and the server's is always outermost, so one that a client writes is a syntax error. A `ONCE` digest leaves it out, or a repeat after a change of patterns would be taken for other commands. The price is that a user who knows another's `ONCE` id and exact script gets its stored reply.

## Scans

Filtering a scan's reply would work at the socket, but `HS.SCAN` also runs inside transactions and scripts. Requiring a `MATCH` that lies within the patterns is one rule for all of those, and needs nothing from the home. Valkey lets any user who may scan see every name.
