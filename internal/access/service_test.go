package access

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// keyNames are the keys of the tests. Those that start with "secret" are for HMAC.
var keyNames = []string{"a", "b", "c", "secret1", "secret2"}

func getKeyBytes(name string) []byte { return []byte(strings.Repeat(name+"!", 40)) }

func getPrivateKey(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(getKeyBytes(name)[:ed25519.SeedSize])
}

// loadKeys returns a file in which the stream "final" lists the space-separated keys, or has no rules if there is none.
func loadKeys(t testing.TB, keys string) File {
	stream := config.Stream{Name: "final"}
	for name := range strings.FieldsSeq(keys) {
		if stream.JWT == nil {
			stream.JWT = &config.JWT{}
		}
		path, content, list := filepath.Join(t.TempDir(), name), getKeyBytes(name), &stream.JWT.SecretFiles
		if !strings.HasPrefix(name, "secret") {
			encoded, err := x509.MarshalPKIXPublicKey(getPrivateKey(name).Public())
			testutil.Must(t, err)
			content, list = pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}), &stream.JWT.KeyFiles
		}
		testutil.Must(t, os.WriteFile(path, content, 0o600))
		*list = append(*list, config.Path(path))
	}
	file, err := LoadFile(&config.Cluster{Streams: []config.Stream{stream}})
	testutil.Must(t, err)
	return file
}

// testNode is a Service with the topics that it has published.
type testNode struct {
	*Service
	topics map[string]json.RawMessage
}

// testTree has two origins, a shield below both and an edge below that. A stopped node is absent from nodes.
type testTree struct {
	t         testing.TB
	now       time.Time
	directory string
	nodes     map[string]*testNode
}

var testLinks = [][2]string{{"origin-1", "origin-2"}, {"origin-2", "origin-1"}, {"origin-1", "shield"}, {"origin-2", "shield"}, {"shield", "edge"}}

func startTree(t testing.TB, keys string) *testTree {
	tree := &testTree{t: t, now: time.Unix(1_800_000_000, 0), directory: t.TempDir(), nodes: map[string]*testNode{}}
	for _, name := range []string{"origin-1", "origin-2", "shield", "edge"} {
		tree.start(name, keys)
	}
	return tree
}

func (tree *testTree) start(name, keys string) {
	node := &testNode{topics: map[string]json.RawMessage{}}
	options := Options{Logger: slog.New(slog.DiscardHandler), Publish: func(topic string, value json.RawMessage) { node.topics[topic] = value }}
	if strings.HasPrefix(name, "origin") {
		options.StatePath = filepath.Join(tree.directory, name)
	}
	node.Service, tree.nodes[name] = NewService(options, loadKeys(tree.t, keys)), node
	tree.deliverTopics()
}

func (tree *testTree) reload(keys string, names ...string) {
	for _, name := range names {
		tree.nodes[name].Reload(loadKeys(tree.t, keys), tree.now)
		tree.deliverTopics()
	}
}

// deliverTopics runs the watches and the saves until nothing changes.
func (tree *testTree) deliverTopics() {
	for range 3 {
		for _, link := range testLinks {
			if sender, receiver := tree.nodes[link[0]], tree.nodes[link[1]]; sender != nil && receiver != nil {
				for topic, value := range sender.topics {
					receiver.ReceiveTopic(topic, value)
				}
				tree.now = tree.now.Add(time.Second)
				receiver.ConfirmStart(tree.now)
			}
		}
	}
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for _, node := range tree.nodes {
		node.Run(ended)
	}
}

// describe returns "open", or the keys whose JWTs the node accepts. A question mark precedes them if it cannot judge the others.
func (tree *testTree) describe(name string) string {
	policy := tree.nodes[name].GetPolicy("final")
	if policy == nil {
		return "open"
	}
	if _, err := policy.VerifyJWT("", "final", tree.now); err == nil {
		tree.t.Errorf("%s accepts a join without a JWT", name)
	}
	var accepted []string
	for _, keyName := range keyNames {
		method, key := jwt.SigningMethod(jwt.SigningMethodEdDSA), any(getPrivateKey(keyName))
		if strings.HasPrefix(keyName, "secret") {
			method, key = jwt.SigningMethodHS256, getKeyBytes(keyName)
		}
		token, err := jwt.NewWithClaims(method, jwt.MapClaims{"exp": tree.now.Unix() + 60}).SignedString(key)
		testutil.Must(tree.t, err)
		if _, err := policy.VerifyJWT(token, "final", tree.now); err == nil {
			accepted = append(accepted, keyName)
		} else if errors.Is(err, ErrUndecidable) && !slices.Contains(accepted, "?") {
			accepted = append([]string{"?"}, accepted...)
		}
	}
	return strings.Join(accepted, " ")
}

// require checks the named nodes, or all that run.
func (tree *testTree) require(expected string, names ...string) {
	tree.t.Helper()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(tree.nodes))
	}
	for _, name := range names {
		if actual := tree.describe(name); actual != expected {
			tree.t.Errorf("%s: expected to accept %q, got %q", name, expected, actual)
		}
	}
}

func (tree *testTree) requireStatus(name, expectedProblem string, isBlocking bool) {
	tree.t.Helper()
	status := tree.nodes[name].GetStatus()
	if !strings.Contains(status.Problem, expectedProblem) || (status.Problem == "") != (expectedProblem == "") || status.IsBlocking != isBlocking {
		tree.t.Errorf("%s: expected the problem %q and IsBlocking %t, got %+v", name, expectedProblem, isBlocking, status)
	}
}

func TestOneOriginAddsRotatesAndRemovesRulesEverywhere(t *testing.T) {
	tree := startTree(t, "")
	for _, keys := range []string{"a", "a b", "b", "a"} {
		tree.reload(keys, "origin-2")
		tree.require(keys)
		tree.requireStatus("edge", "", false)
	}
	tree.reload("", "origin-2")
	tree.require("open")
}

func TestOutdatedFileAcceptsNoRetiredKey(t *testing.T) {
	tree := startTree(t, "a")
	tree.reload("b", "origin-1")
	tree.require("b")
	for _, name := range []string{"origin-2", "shield", "edge"} {
		tree.start(name, "a")
		tree.require("b")
	}
	testutil.Must(t, os.Remove(filepath.Join(tree.directory, "origin-2")))
	tree.start("origin-2", "a")
	tree.require("b")
}

func TestOwnRulesOutlastTheOriginsRemoval(t *testing.T) {
	tree := startTree(t, "a")
	tree.reload("", "origin-1", "edge")
	tree.require("open", "origin-1", "edge")
	tree.require("a", "origin-2", "shield")
	testutil.Must(t, os.Remove(filepath.Join(tree.directory, "origin-2")))
	tree.start("origin-2", "a")
	tree.require("open", "origin-1", "edge")
}

func TestRulesUnknownToTheOriginsApplyBesideTheirs(t *testing.T) {
	tree := startTree(t, "a b")
	tree.reload("b c", "edge")
	tree.require("b", "edge")
	tree.requireStatus("edge", "the origins do not know", false)
	tree.reload("b c", "origin-1")
	tree.require("b c")
	tree.requireStatus("edge", "", false)
}

func TestOutdatedOriginKeepsTheRulesThroughRestarts(t *testing.T) {
	tree := startTree(t, "")
	tree.reload("a", "origin-1")
	clear(tree.nodes)
	for _, name := range []string{"origin-2", "shield", "edge"} {
		tree.start(name, "")
	}
	tree.require("a")
}

func TestEditOfAStoppedOriginApplies(t *testing.T) {
	tree := startTree(t, "a")
	tree.start("origin-1", "b")
	tree.require("b")
	delete(tree.nodes, "origin-2")
	tree.start("origin-1", "c")
	tree.require("c")
}

func TestOriginThatMissedChangesRevertsNothing(t *testing.T) {
	for _, missedKeys := range []string{"", "b"} {
		tree := startTree(t, "a")
		delete(tree.nodes, "origin-1")
		tree.reload(missedKeys, "origin-2")
		tree.reload("c", "origin-2")
		tree.start("origin-1", missedKeys)
		tree.require("c")
	}
}

func TestNewOriginsReplaceWhatTheRelaysRemember(t *testing.T) {
	tree := startTree(t, "")
	tree.reload("a", "origin-1")
	delete(tree.nodes, "origin-2")
	tree.directory = t.TempDir()
	tree.start("origin-1", "b")
	tree.start("origin-2", "b")
	tree.require("b")
}

func TestSecretsDoNotTravel(t *testing.T) {
	tree := startTree(t, "")
	tree.reload("secret1", "origin-1")
	tree.require("?", "edge")
	tree.requireStatus("edge", "lacks a JWT secret", true)
	var published entry
	testutil.Must(t, json.Unmarshal(tree.nodes["shield"].topics["access/final"], &published))
	secret := getKeyBytes("secret1")
	hmacKey := sha256.Sum256(secret) // HMAC signs with this in place of a secret above 64 bytes.
	for _, key := range [][]byte{secret, hmacKey[:]} {
		if bytes.Contains(published.Rules, []byte(base64.StdEncoding.EncodeToString(key))) {
			t.Errorf("the topic contains a signing key: %s", published.Rules)
		}
	}
	tree.reload("secret1", "edge")
	tree.reload("secret1 secret2", "origin-1")
	tree.require("? secret1", "edge")
	tree.requireStatus("edge", "lacks a JWT secret", false)
	tree.reload("secret2", "origin-1")
	tree.require("?", "edge")
}

func TestRulesOfALaterReleaseAreUnreadable(t *testing.T) {
	for _, value := range []string{`{"version":1,"rules":{"jwt":{},"later":1}}`, `{"version":1,"rules":{"jwt":{"public_keys":["AA=="]}}}`, `[]`} {
		tree := startTree(t, "")
		tree.nodes["shield"].ReceiveTopic("access/final", json.RawMessage(value))
		if tree.deliverTopics(); !tree.nodes["edge"].GetPolicy("final").IsUnreadable() {
			t.Errorf("expected %s to be unreadable", value)
		}
		tree.requireStatus("edge", "cannot read", true)
	}
}

func TestRemovalsAreBounded(t *testing.T) {
	entries := register{"final": {Version: 1, Rules: encodedRules("{}")}}
	for version := range int64(2 * maxRemovalCount) {
		entries.merge(time.Duration(version).String(), entry{Version: version + 2})
	}
	if len(entries) != maxRemovalCount+1 || entries["final"].Rules == nil {
		t.Errorf("expected the rules and %d removals, got %d entries", maxRemovalCount, len(entries))
	}
}

func FuzzTopicNeverLiftsOwnRules(f *testing.F) {
	file := loadKeys(f, "a")
	f.Add([]byte(`{"version":9,"rules":` + string(file["final"].encoded) + `,"replaced":["0"]}`))
	f.Add([]byte(`{"version":9,"rules":null}`))
	f.Add([]byte(`{"version":9}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		service := NewService(Options{Logger: slog.New(slog.DiscardHandler), Publish: func(string, json.RawMessage) {}}, file)
		service.ReceiveTopic("access/final", value)
		service.GetStatus()
		if _, err := service.GetPolicy("final").VerifyJWT("", "final", time.Now()); err == nil {
			t.Errorf("%q admits a join without a JWT", value)
		}
	})
}

func TestOutdatedEdgeRefusesWhileNoOriginCanAnnounceTheRules(t *testing.T) {
	for name, addRules := range map[string]func(*testTree){
		"the remaining origin was down during the change": func(tree *testTree) {
			delete(tree.nodes, "origin-2")
			tree.reload("b", "origin-1")
			delete(tree.nodes, "origin-1")
			for _, name := range []string{"origin-2", "shield", "edge"} {
				tree.start(name, "")
			}
		},
		"removed rules return on origins with empty disks": func(tree *testTree) {
			for _, name := range []string{"origin-1", "origin-2"} {
				testutil.Must(tree.t, os.Remove(filepath.Join(tree.directory, name)))
				tree.start(name, "a")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tree := startTree(t, "a")
			tree.reload("", "origin-1", "origin-2", "shield", "edge")
			addRules(tree)
			var violation error
			if tree.describe("edge") == "open" {
				violation = errors.New("the edge admits a join without a JWT")
			}
			testutil.ExpectFailure(t, "N454", violation)
		})
	}
}
