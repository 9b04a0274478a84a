package server

import (
	"bytes"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// ioredis finds the keys only of the commands in its own table, to route by and to prefix. FCALL is among those, so
// Homestead's commands on a key can also be sent as functions. Nothing shows whether a client has a prefix, so from
// ioredis those that take part in a transaction must be.

const (
	errFunctionKeys refusal = "ERR FCALL hs.send takes a command whose only key is its first argument: send any other inside FCALL hs.do"
	errKeyAfterRun  refusal = "ERR from ioredis, the key of hs.do must equal the key of a command after RUN, " +
		"as it leaves its keyPrefix off those: add any prefix to them, and name one of them first"
)

// unwrapFunction turns FCALL hs.name 1 key arg... into HS.NAME key arg..., and FCALL hs.send 1 key command arg... into
// HS.SEND command key arg.... It leaves any other request as it is.
func unwrapFunction(args [][]byte) [][]byte {
	if len(args) < 4 || !is(args[0], "fcall") || string(args[2]) != "1" {
		return args
	}
	switch name := lower(args[1]); {
	case name == "hs.do", name == "hs.require", name == "hs.home", name == "hs.move":
		return slices.Concat(args[1:2], args[3:])
	case name == command.SendName && len(args) > 4:
		return slices.Concat(args[1:2], args[4:5], args[3:4], args[5:])
	}
	return args
}

// checkForm refuses an admitted request that may have a key without its client's prefix.
func (c *conn) checkForm(spec *command.Spec, args [][]byte, asFunction bool) error {
	switch {
	case spec != doSpec && spec.Flags&command.Guard == 0:
	case !asFunction && c.has(library.PrefixesSomeKeys):
		form := "key"
		if spec.Name == command.SendName {
			form = "key command"
		}
		return refusalf("ERR ioredis neither prefixes nor routes by the key of %s: send it as FCALL %s 1 %s ...", strings.ToUpper(spec.Name), spec.Name, form)
	case asFunction && spec.Name == command.SendName:
		if sent := command.Lookup(args[1]); sent.FirstKey != 1 || len(c.keysOf(sent, args[1:])) != 1 {
			return errFunctionKeys
		}
	}
	return nil
}

// checkKeyAfterRun refuses an HS.DO whose commands may lack the prefix that its client has put on its own key.
func (c *conn) checkKeyAfterRun(key []byte, commands [][][]byte) error {
	names := func(args [][]byte) bool {
		return slices.ContainsFunc(c.keysOf(command.Lookup(args[0]), args), func(other []byte) bool { return bytes.Equal(other, key) })
	}
	if c.has(library.PrefixesSomeKeys) && !slices.ContainsFunc(commands, names) {
		return errKeyAfterRun
	}
	return nil
}
