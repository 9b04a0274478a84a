package server

import "slices"

// ioredis finds the keys only of the commands in its own table, to route by and to prefix. FCALL is among those, so
// Homestead's commands on a key can also be sent as functions.

// unwrapFunction turns FCALL hs.name 1 key arg... into HS.NAME key arg..., and leaves any other request as it is.
func unwrapFunction(args [][]byte) [][]byte {
	if len(args) < 4 || !is(args[0], "fcall") || string(args[2]) != "1" {
		return args
	}
	switch lower(args[1]) {
	case "hs.do", "hs.require", "hs.home", "hs.move":
		return slices.Concat(args[1:2], args[3:])
	}
	return args
}
