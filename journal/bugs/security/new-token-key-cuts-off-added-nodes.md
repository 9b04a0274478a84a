# A new token key cut gateways off from an added node

**Found by** a model, following the manual's steps after a break-in. Once the replacement node had restarted with the new key, running gateways could not call it, and its shards' writes took a second.

**Cause.** A process [compares token keys](../backups/restored-copy-joins-its-original.md) with any node that its file lacked when it started.

**Fix.** It leaves the key out for a node that has already taken its calls at that address. The founding is still compared.

**Left.** A process that had never called that node before its key changed.

**Tests.** `TestAnAddedNodeIsStillCalledOnceItHasANewTokenKey` and `clients/new_token_key_cuts_off_added_nodes.py`.
