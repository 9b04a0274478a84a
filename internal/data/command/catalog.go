package command

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// ErrUnknownSubcommand is Describe's error for a form of COMMAND that it does not have.
var ErrUnknownSubcommand = errors.New("ERR unknown subcommand")

// Describe returns the reply to COMMAND, for resp.AppendNested. Some clients learn from it where a command's keys are.
func Describe(args [][]byte) (any, error) {
	sub, names := "info", args[1:]
	if len(args) > 1 {
		sub, names = strings.ToLower(string(args[1])), args[2:]
	}
	if sub == "getkeys" && len(names) > 0 {
		return describeKeys(names)
	}
	specs := All()
	if limit := 2 * len(specs); len(names) > limit { // each short name makes a long reply
		return nil, fmt.Errorf("ERR COMMAND exceeds the limit of %d names", limit)
	}
	if len(names) > 0 {
		specs = nil
		for _, name := range names {
			specs = append(specs, Lookup(name))
		}
	}
	var view resp.List
	switch {
	case sub == "count" && len(names) == 0:
		return len(specs), nil
	case sub == "list" && len(names) == 0:
		for _, spec := range specs {
			view = append(view, spec.Name)
		}
		return view, nil
	case sub == "info":
		for _, spec := range specs {
			view = append(view, describeCommand(spec))
		}
		return view, nil
	case sub == "docs":
		for _, spec := range specs {
			if spec != nil {
				view = append(view, spec.Name, documentCommand(spec))
			}
		}
		return resp.Fields(view), nil
	}
	return nil, ErrUnknownSubcommand
}

func describeKeys(args [][]byte) (any, error) {
	spec := Lookup(args[0])
	if spec == nil {
		return nil, errors.New("ERR Invalid command specified")
	}
	if !spec.CheckArity(len(args)) {
		return nil, errors.New("ERR Invalid number of arguments specified for command")
	}
	var keys resp.List
	for _, key := range spec.Keys(args, nil) {
		keys = append(keys, string(key))
	}
	if len(keys) == 0 {
		return nil, errors.New("ERR The command has no key arguments")
	}
	return keys, nil
}

func describeCommand(spec *Spec) any {
	if spec == nil {
		return nil
	}
	var traits, categories resp.Flags
	switch {
	case spec.Flags&Admin != 0:
		traits, categories = resp.Flags{"admin"}, resp.Flags{"@admin"}
	case spec.Flags&Write != 0:
		traits, categories = resp.Flags{"write"}, resp.Flags{"@write"}
	case spec.Flags&ReadOnly != 0:
		traits, categories = resp.Flags{"readonly"}, resp.Flags{"@read"}
	}
	if spec.MovableKeys() {
		traits = append(traits, "movablekeys")
	}
	tips, keySpecs, subcommands := resp.List{}, resp.List{}, resp.List{}
	return resp.List{spec.Name, spec.Arity, traits, spec.FirstKey, spec.LastKey, spec.KeyStep, categories, tips, keySpecs, subcommands}
}

// documentCommand gives the whole syntax as one argument, which is all that
// redis-cli needs for its help and its hints.
func documentCommand(spec *Spec) resp.Fields {
	docs := resp.Fields{"summary", spec.Summary, "group", spec.Group}
	if spec.Syntax == "" {
		return docs
	}
	return slices.Concat(docs, resp.Fields{"arguments", resp.List{resp.Fields{"name", spec.Syntax, "type", "string"}}})
}
