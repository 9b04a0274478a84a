package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoFlagIsEmptyOrReplacedInSilence(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			kind, first, second := f.Value.Type(), "0", "1"
			if kind == "duration" {
				second = "1s"
			}
			if cmd.ParseFlags([]string{"--" + f.Name + "="}) == nil && f.Name != "partition" {
				t.Errorf("%s takes an empty --%s", cmd.CommandPath(), f.Name)
			}
			err := cmd.ParseFlags([]string{"--" + f.Name + "=" + first, "--" + f.Name + "=" + second})
			if hasBoth := strings.Contains(f.Value.String(), "0,1"); hasBoth != (err == nil) {
				t.Errorf("given twice, --%s of %s is %s (%v)", f.Name, cmd.CommandPath(), f.Value, err)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(newRootCommand())
}

func TestAMomentOutOfRangeIsNamedAsItWasGiven(t *testing.T) {
	for _, text := range []string{"0027-01-08T14:30:00Z", "2702-01-08T14:30:00Z"} {
		if _, err := parseMoment(text); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
