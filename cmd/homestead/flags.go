package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty is the annotation of a flag for which the empty text is a value like any other.
const mayBeEmpty = "may be empty"

// checkFlags has a command, and those under it, refuse two slips that would otherwise pass in silence. An empty
// value, as from a variable that is not set, would stand for the default. A second value would replace the first.
func checkFlags(cmd *cobra.Command) {
	check := func(f *pflag.Flag) {
		if _, checked := f.Value.(*checkedValue); !checked {
			_, repeats := f.Value.(pflag.SliceValue)
			_, allowsEmpty := f.Annotations[mayBeEmpty]
			if f.Value = (&checkedValue{Value: f.Value, repeats: repeats, allowsEmpty: allowsEmpty}); f.DefValue == "[]" || f.DefValue == "0s" {
				f.DefValue = "" // which help leaves out, as it would have by the type
			}
		}
	}
	cmd.Flags().VisitAll(check)
	cmd.PersistentFlags().VisitAll(check)
	for _, sub := range cmd.Commands() {
		checkFlags(sub)
	}
}

type checkedValue struct {
	pflag.Value
	repeats, allowsEmpty bool
	given                *string
}

func (v *checkedValue) Set(text string) error {
	if text == "" && !v.allowsEmpty {
		return errors.New("it is empty, so give it a value, or leave it out")
	} else if v.given != nil && *v.given != text && !v.repeats {
		return fmt.Errorf("it takes one value, and has already been given %q", *v.given)
	}
	v.given = &text
	return v.Value.Set(text)
}
