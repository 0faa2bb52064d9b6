package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryCommandFlagAndVariableIsDocumented(t *testing.T) {
	var reference string
	for _, path := range []string{"../../docs/commands.md", "../../docs/load.md"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		reference += string(content)
	}
	documented := map[string]bool{}
	for _, name := range regexp.MustCompile(`--[a-z][a-z0-9-]*|SEGRELAY_\w+`).FindAllString(reference, -1) {
		documented[name] = true
	}
	defined := map[string]bool{}
	for _, command := range kong.Must(&commandLine{}, kong.Vars{"version": ""}).Model.Leaves(true) {
		if !strings.Contains(reference, "`"+command.Path()) {
			t.Errorf("the reference lacks the command %s", command.Path())
		}
		for _, group := range command.AllFlags(false) {
			for _, flag := range group {
				flagName := "--" + flag.Name
				if flag.Tag.Negatable != "" {
					flagName = "--no-" + flag.Name
				}
				for _, name := range append([]string{flagName}, flag.Envs...) {
					if defined[name] = true; !documented[name] {
						t.Errorf("the reference lacks %s of the command %s", name, command.Path())
					}
				}
			}
		}
	}
	for name := range documented {
		if !defined[name] {
			t.Errorf("the reference lists %s, which no command has", name)
		}
	}
}
