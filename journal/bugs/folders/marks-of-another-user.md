# A node could not start beside another user's marks

Found by a model, following the manual.

## How it showed

A node that had been tried once as root would not start as the service's user.

## Cause

Its table in `/dev/shm` was root's, and only root can remove that.

## Fix

A node passes over such a table, and makes one under a name with its user's id. That has an instance of its own, so to its peers it is another machine, and the first table is dropped if it is ever used again.

## Cost

The first start as the other user counts as a reboot.

## Tests

`TestAnotherUsersTableKeepsNoNodeFromStarting` in `marks`, which needs root.
