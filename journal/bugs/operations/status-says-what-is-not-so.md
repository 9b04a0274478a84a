# Status and `/readyz` said what was not so

Found by a model, testing the operator's tools.

## How it showed

| It said | While |
|---|---|
| Healthy | A node was dead, and its successor answered at its address, on standby |
| Ready | An added node had just been emptied, and held nothing |
| That a node could not tell the time | Its peers refused it, as it was of another release |
| That port 6379 did not answer | A dead node had no address, and the client library dialled its default |
| That `nodes add` was done | No move could start, as another node was down |

## Cause

Each took the absence of a complaint for success.

## Fix

Status compares each answer's name with the roster's, and counts the live replicas of each cell. A node is not ready until it has compared its directory with another node's, is listed there, and has opened its replicas. The transport keeps its last failed handshake, which status shows. An empty address is not dialled. `nodes add` waits for nodes that hold up its moves, and names them.

## Cost

A new node is ready a second or two later, and not while its region's directory cannot be written.

## Tests

`TestHealthyMeansThreeLiveReplicas` and `TestTheClockIsNotBlamedForARefusal` in `status`, `status_test.go` in `directory`, and `admin_test.go` in `cmd/homestead`.
