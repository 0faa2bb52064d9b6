package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v4"
)

// Load reads and validates the cluster file at path. It opens no other file.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return Parse(path, content)
}

// Parse validates content as the cluster file at path, which names the file in errors and
// anchors its relative paths. Mistakes in keys and values are returned as joined *Error values.
func Parse(path string, content []byte) (*Cluster, error) {
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("resolve directory of %s: %w", path, err)
	}
	root, err := parseDocument(path, content)
	if err != nil {
		return nil, err
	}
	report := &errorReport{file: path, root: root}
	cluster := NewDefaultCluster()
	treeDecoder := decoder{report: report, baseDirectory: baseDirectory, fieldsByType: map[reflect.Type][]structField{}}
	treeDecoder.decode(root, reflect.ValueOf(cluster).Elem(), make(keyPath, 0, 8))
	if report.errorCount == 0 {
		cluster.validate(report)
	}
	if err := report.joinErrors(); err != nil {
		return nil, err
	}
	cluster.CredentialsDirectory = cluster.CredentialsDirectory.resolve(baseDirectory)
	digest := sha256.Sum256(content)
	cluster.Digest = hex.EncodeToString(digest[:6])
	return cluster, nil
}

func parseDocument(path string, content []byte) (*yaml.Node, error) {
	documents := yaml.NewDecoder(bytes.NewReader(content))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := documents.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, &Error{File: path, Line: 1, Message: "the file is empty; segrelay init writes a cluster file"}
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, describeSyntaxError(path, content, err)
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case root != nil:
			return nil, &Error{File: path, Line: document.Line, Message: "expected one YAML document, got a second"}
		default:
			root = document.Content[0]
		}
	}
}

// describeSyntaxError adds the likely cause when content has whitespace that looks like a space and is not one.
func describeSyntaxError(path string, content []byte, err error) error {
	syntaxError, ok := errors.AsType[*yaml.LoadError](err)
	if !ok || syntaxError.Mark.Line == 0 {
		return fmt.Errorf("%s: %w", path, err)
	}
	message := "invalid YAML: " + syntaxError.Message
	if index := bytes.IndexAny(content, "\t\u00a0"); index >= 0 {
		message += fmt.Sprintf("; line %d has a tab or a no-break space where YAML may expect a space", 1+bytes.Count(content[:index], []byte("\n")))
	}
	return &Error{File: path, Line: syntaxError.Mark.Line, Message: message}
}
