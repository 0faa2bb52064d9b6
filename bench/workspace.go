package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/bench/internal/usage"
)

// workspace holds what all runs of one command share.
type workspace struct {
	directory string
	// binary is segrelay built from this checkout. It always generates the load.
	binary                   string
	certificatePath, keyPath string
	cores                    coreSet
	machine                  string
}

// openWorkspace builds the checkout into a temporary directory, which the
// caller removes with close.
func openWorkspace() (*workspace, error) {
	cores, err := usage.ListAllowedCores()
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
	err = errors.Join(runCommand("go", "build", "-o", w.binary, "github.com/segrelay/segrelay/cmd/segrelay"), w.writeCertificate())
	if err != nil {
		w.close()
		return nil, err
	}
	fmt.Println("Machine:", w.machine)
	return w, nil
}

func (w *workspace) close() { os.RemoveAll(w.directory) }

func (w *workspace) writeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(certificateErr, keyErr,
		os.WriteFile(w.certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o600),
		os.WriteFile(w.keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}

func runCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// coreSet is a list of CPU numbers.
type coreSet []int

func (s coreSet) String() string {
	var numbers []string
	for _, core := range s {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}

// buildPrefix returns the command prefix that pins a process to s.
func (s coreSet) buildPrefix() []string { return []string{"taskset", "-c", s.String()} }

// pinSelf moves this process, which runs the encoder, to s.
func (s coreSet) pinSelf() error {
	return runCommand("taskset", "-a", "-p", "-c", s.String(), strconv.Itoa(os.Getpid()))
}

// coreLayout assigns cores to the edge, to everything upstream of it, and to the viewers.
type coreLayout struct{ edge, upstream, generator coreSet }

// divideCores gives the edge edgeCount cores of its own. The upstream processes
// get a quarter of the others, or share the generator's if there are fewer than four.
func divideCores(cores coreSet, edgeCount int) (coreLayout, error) {
	if edgeCount < 1 || edgeCount >= len(cores) {
		return coreLayout{}, fmt.Errorf("%d edge cores: expected at least 1 and fewer than the %d available", edgeCount, len(cores))
	}
	others := cores[edgeCount:]
	layout := coreLayout{edge: cores[:edgeCount], upstream: others[:len(others)/4], generator: others[len(others)/4:]}
	if len(layout.upstream) == 0 {
		layout.upstream = others
	}
	return layout, nil
}
