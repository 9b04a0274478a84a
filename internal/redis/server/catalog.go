package server

import (
	"slices"

	"github.com/homestead-db/homestead/internal/redis/command"
)

// command runs COMMAND, from which some clients learn where a command's keys are.
func (c *conn) command(args [][]byte) error {
	sub, names := "info", args[1:]
	if len(args) > 1 {
		sub, names = lower(args[1]), args[2:]
	}
	if sub == "getkeys" && len(names) > 0 {
		return c.getKeys(names)
	}
	specs := command.All()
	if limit := 2 * len(specs); len(names) > limit { // each short name makes a long reply
		return refusalf("ERR COMMAND exceeds the limit of %d names", limit)
	}
	if len(names) > 0 {
		specs = nil
		for _, name := range names {
			specs = append(specs, command.Lookup(name))
		}
	}
	var view list
	switch {
	case sub == "count" && len(names) == 0:
		return c.replyWith(len(specs))
	case sub == "list" && len(names) == 0:
		for _, spec := range specs {
			view = append(view, spec.Name)
		}
		return c.replyWith(view)
	case sub == "info":
		for _, spec := range specs {
			view = append(view, describeCommand(spec))
		}
		return c.replyWith(view)
	case sub == "docs":
		for _, spec := range specs {
			if spec != nil {
				view = append(view, spec.Name, documentCommand(spec))
			}
		}
		return c.replyWith(fields(view))
	}
	return unsupportedSubcommand(args, "COUNT, DOCS, GETKEYS, INFO and LIST")
}

func (c *conn) getKeys(args [][]byte) error {
	spec := command.Lookup(args[0])
	if spec == nil {
		return refusal("ERR Invalid command specified")
	}
	if !spec.CheckArity(len(args)) {
		return refusal("ERR Invalid number of arguments specified for command")
	}
	var keys list
	for _, key := range c.keysOf(spec, args) {
		keys = append(keys, string(key))
	}
	if len(keys) == 0 {
		return refusal("ERR The command has no key arguments")
	}
	return c.replyWith(keys)
}

func describeCommand(spec *command.Spec) any {
	if spec == nil {
		return nil
	}
	var traits, categories flags
	switch {
	case spec.Flags&command.Admin != 0:
		traits, categories = flags{"admin"}, flags{"@admin"}
	case spec.Flags&command.Write != 0:
		traits, categories = flags{"write"}, flags{"@write"}
	case spec.Flags&command.ReadOnly != 0:
		traits, categories = flags{"readonly"}, flags{"@read"}
	}
	if spec.MovableKeys() {
		traits = append(traits, "movablekeys")
	}
	tips, keySpecs, subcommands := list{}, list{}, list{}
	return list{spec.Name, spec.Arity, traits, spec.FirstKey, spec.LastKey, spec.KeyStep, categories, tips, keySpecs, subcommands}
}

// documentCommand gives the whole syntax as one argument, which is all that
// redis-cli needs for its help and its hints.
func documentCommand(spec *command.Spec) fields {
	docs := fields{"summary", spec.Summary, "group", spec.Group}
	if spec.Syntax == "" {
		return docs
	}
	return slices.Concat(docs, fields{"arguments", list{fields{"name", spec.Syntax, "type", "string"}}})
}
