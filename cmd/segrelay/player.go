package main

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/ui/watchpage"
)

type playerScriptCommand struct{}

func (playerScriptCommand) Run() error {
	_, err := fmt.Print(watchpage.BuildPlayerScript())
	return err
}
