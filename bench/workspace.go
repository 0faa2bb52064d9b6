package main

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/segrelay/segrelay/bench/internal/certificate"
	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// workspace holds what all runs of one command share.
type workspace struct {
	directory string
	// binary is segrelay built from this checkout. It always generates the load.
	binary                   string
	certificatePath, keyPath string
	cores                    network.CPUSet
	machine                  string
}

const mainPackage = "github.com/segrelay/segrelay/cmd/segrelay"

// trialFlags are the flags of the commands that measure one edge.
type trialFlags struct {
	Binary    string        `type:"existingfile" placeholder:"FILE" help:"Measure this segrelay binary, such as a release build, instead of the checkout."`
	Cipher    string        `default:"openssl" enum:"openssl,go" help:"Cipher of the checkout's build. The release for amd64 has openssl, which needs micromamba and a C compiler."`
	Viewers   int           `default:"1300" help:"Viewers at the reference load."`
	Seconds   int           `default:"12" help:"Length of the measured interval."`
	EdgeCores int           `default:"0" help:"Cores of the edge. 0 means 2, or 1 on a machine with fewer than 4."`
	Sysctl    []string      `placeholder:"KEY=VALUE" help:"Override a packaged kernel setting for every server. It needs root."`
	Workload  workloadFlags `embed:"" group:"Workload"`
}

// Validate is called by the command line parser.
func (f trialFlags) Validate() error {
	if min(f.Viewers, f.Seconds, f.Workload.JoinsPerSegment) < 1 || f.Workload.SegmentDuration <= 0 || f.Workload.LinkRate < 0 {
		return errors.New("--viewers, --seconds, --joins-per-segment, --segment-duration and --link-rate: expected positive values")
	}
	return nil
}

func (f trialFlags) buildTrial(w *workspace) trial {
	return trial{
		workloadFlags: f.Workload, protocol: plainHTTP, viewerCount: f.Viewers,
		edgeCores: cmp.Or(f.EdgeCores, min(2, max(1, len(w.cores)/2))), duration: time.Duration(f.Seconds) * time.Second,
	}
}

// buildCheckout writes the checkout's program in packagePath to path.
func (f trialFlags) buildCheckout(path, packagePath string) error {
	if f.Cipher == "go" {
		return network.RunCommand("go", "build", "-o", path, packagePath)
	}
	if err := network.RunCommand("deploy/with-openssl.sh", "go", "build", "-tags", "openssl", "-o", path, packagePath); err != nil {
		return fmt.Errorf("%w; --cipher go needs only Go", err)
	}
	return nil
}

// openWorkspace builds the checkout into a temporary directory, which the
// caller removes with close.
func openWorkspace(flags trialFlags) (*workspace, error) {
	cores, err := network.ListAllowedCPUs()
	if err != nil {
		return nil, fmt.Errorf("the benchmarks need Linux: %w", err)
	}
	directory, err := os.MkdirTemp("", "bench")
	if err != nil {
		return nil, err
	}
	w := &workspace{
		directory: directory, binary: filepath.Join(directory, "segrelay"), cores: cores, machine: usage.DescribeMachine(),
		certificatePath: filepath.Join(directory, "certificate.pem"), keyPath: filepath.Join(directory, "key.pem"),
	}
	err = errors.Join(flags.buildCheckout(w.binary, mainPackage), w.writeCertificate(flags.Workload.RSA))
	if network.IsIsolated() {
		err = errors.Join(err, applyKernelSettings(flags.Sysctl))
	}
	if err != nil {
		w.close()
		return nil, err
	}
	fmt.Println("Machine:", w.machine)
	return w, nil
}

func (w *workspace) close() { os.RemoveAll(w.directory) }

func generateKey(useRSA bool) (crypto.Signer, error) {
	if useRSA {
		return rsa.GenerateKey(rand.Reader, 2048)
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

func (w *workspace) writeCertificate(useRSA bool) error {
	key, err := generateKey(useRSA)
	if err != nil {
		return err
	}
	return certificate.WriteSelfSigned(w.certificatePath, w.keyPath, key, "localhost")
}

// coreLayout assigns cores to the edge, to everything upstream of it, and to the viewers.
type coreLayout struct{ edge, upstream, generator network.CPUSet }

// divideCores gives the edge edgeCount cores of its own. The upstream processes
// get a quarter of the others, or share the generator's if there are fewer than four.
func divideCores(cores network.CPUSet, edgeCount int) (coreLayout, error) {
	if edgeCount < 1 || edgeCount >= len(cores) {
		return coreLayout{}, fmt.Errorf("%d edge cores: expected at least 1 and fewer than the %d available", edgeCount, len(cores))
	}
	others := cores[:len(cores)-edgeCount] // The first core handles device interrupts.
	layout := coreLayout{edge: cores[len(others):], upstream: others[:len(others)/4], generator: others[len(others)/4:]}
	if len(layout.upstream) == 0 {
		layout.upstream = others
	}
	return layout, nil
}
