package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
)

const rooflinePackage = "github.com/segrelay/segrelay/bench/roofline"

// rooflineFlags maps each variant of --roofline to the flags of the program.
var rooflineFlags = map[string]string{
	"shaper": "", "ring": "--send ring", "zerocopy": "--send zerocopy", "splice": "--send splice",
	"full": "--pacing full", "kernel": "--pacing kernel", "cubic": "--pacing kernel --congestion cubic",
}

// roofline is the program in bench/roofline. It is no peer, since it is not a usable cache.
type roofline struct{ variant string }

func (r roofline) getName() string { return "roofline-" + r.variant }

func (w *workspace) getRooflinePath() string { return filepath.Join(w.directory, "roofline") }

func (r roofline) deploy(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment) error {
	if t.protocol != household || t.allTiers {
		return errors.New("--roofline: expected a scenario on the household path")
	}
	program := peer{templateName: "roofline.tmpl", executable: w.getRooflinePath(), arguments: strings.Fields(rooflineFlags[r.variant])}
	return program.deploy(ctx, w, t, layout, d)
}
