//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	racePrefix   = "race:"
	modulePrefix = "github.com/segrelay/segrelay/"
)

// testPackage is one build of a package's tests.
type testPackage struct {
	// name is directory, after racePrefix in a build with the race detector.
	name, directory, binaryPath string
	// testNames is nil if the binary could not list its tests.
	testNames []string
}

var testNamePattern = regexp.MustCompile(`(?m)^(?:Test|Fuzz|Example)\S*$`)

// buildPackages builds the product at productPath, and the tests of the packages that match patterns in directory.
// A package that does not compile is returned too, so that its job fails and the others run.
func buildPackages(ctx context.Context, patterns []string, directory, productPath string) ([]*testPackage, error) {
	var plainPatterns, racePatterns []string
	for _, pattern := range patterns {
		if rest, isRace := strings.CutPrefix(pattern, racePrefix); isRace {
			racePatterns = append(racePatterns, rest)
		} else {
			plainPatterns = append(plainPatterns, pattern)
		}
	}
	if _, err := runGo(ctx, "build", "-buildvcs=false", "-o", productPath, "./cmd/segrelay"); err != nil {
		return nil, err
	}
	plain, plainErr := buildVariant(ctx, plainPatterns, filepath.Join(directory, "plain"), "")
	race, raceErr := buildVariant(ctx, racePatterns, filepath.Join(directory, "race"), racePrefix, "-race")
	packages := slices.Concat(plain, race)
	for _, built := range packages {
		command := exec.CommandContext(ctx, built.binaryPath, "-test.list=.")
		command.Dir, command.Env = built.directory, append(os.Environ(), "SEGRELAY_BINARY="+productPath, "GORACE=atexit_sleep_ms=0")
		if output, err := command.Output(); err == nil {
			built.testNames = testNamePattern.FindAllString(string(output), -1)
		}
	}
	return packages, errors.Join(plainErr, raceErr)
}

func buildVariant(ctx context.Context, patterns []string, directory, namePrefix string, flags ...string) (packages []*testPackage, err error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	const template = "-f={{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	importPaths, err := runGo(ctx, slices.Concat([]string{"list", template}, flags, patterns)...)
	if err != nil {
		return nil, err
	}
	// go test names a binary after the last element of its import path, so each batch has each such name once.
	batches, nameCounts := map[int][]string{}, map[string]int{}
	getBatchDirectory := func(index int) string { return fmt.Sprintf("%s-%d/", directory, index) }
	for importPath := range strings.FieldsSeq(importPaths) {
		baseName, relativePath := path.Base(importPath), strings.TrimPrefix(importPath, modulePrefix)
		batchIndex := nameCounts[baseName]
		nameCounts[baseName]++
		batches[batchIndex] = append(batches[batchIndex], importPath)
		packages = append(packages, &testPackage{
			name: namePrefix + relativePath, directory: relativePath, binaryPath: getBatchDirectory(batchIndex) + baseName + ".test",
		})
	}
	for index := range len(batches) {
		if _, err := runGo(ctx, slices.Concat([]string{"test", "-c", "-o", getBatchDirectory(index)}, flags, batches[index])...); err != nil {
			fmt.Println(err)
		}
	}
	return packages, nil
}

// runGo returns the standard output of the go command, whose standard error is this process's.
func runGo(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
	}
	return string(output), nil
}
