package loadtable

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/testutil"
)

var testStart = time.Unix(1_800_000_000, 0)

// newReportingTable returns a table with the local edges ids, and its link to a parent.
func newReportingTable(isLegacy bool, ids ...EdgeID) (*Table, *Parent) {
	table := &Table{}
	parent := table.AddParent("parent", isLegacy)
	table.SetParents([]string{"parent"})
	for _, id := range ids {
		table.SetLocalEdge(id, Registration{Zone: "a", URL: "http://edge"}, Load{Viewers: 102, JoinRoom: -2, SessionRoom: 7, IsHealthy: true}, testStart)
	}
	table.Update(testStart)
	return table, parent
}

func TestEdgeMayReportOnlyItself(t *testing.T) {
	_, parent := newReportingTable(false, 1, 2)
	var table Table
	_, err := table.AddChild("edge-1", true).ReceiveReport(parent.BuildReport(testStart), testStart)
	if _, exists := table.GetView(testStart).FindMember(1); !errors.Is(err, errEdgeReportsOthers) || exists {
		t.Errorf("expected %v and no member, got %v and %t", errEdgeReportsOthers, err, exists)
	}
}

func FuzzReceiveMessages(f *testing.F) {
	_, parent := newReportingTable(false, 1, 2)
	report := parent.BuildReport(testStart)
	var origin Table
	child := origin.AddChild("child", false)
	_, _ = child.ReceiveReport(report, testStart)
	origin.Update(testStart)
	f.Add(report)
	f.Add(child.BuildDigest(testStart))
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, isLegacy := range []bool{false, true} {
			table, parent := newReportingTable(isLegacy, 1)
			child, value := table.AddChild("child", isLegacy), must(json.Marshal(message))
			_, _ = child.ReceiveReport(message, testStart)
			_, _ = parent.ReceiveDigest(message, testStart)
			for _, topic := range []string{"loads/a", "edges/1", "zones/a"} {
				table.ReceiveLegacyTopic(topic, value, testStart)
			}
			view := table.GetView(testStart)
			for id := range view.IterateMembers() {
				view.GetLoad(id)
			}
			child.BuildDigest(testStart)
			table.BuildLegacyTopics()
			// Whatever arrived, the node's own parent must be able to read its next report.
			if report := parent.BuildReport(testStart); report != nil {
				_, err := new(Table).AddChild("relay", false).ReceiveReport(report, testStart)
				testutil.Must(t, err)
			}
		}
	})
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func TestLegacyRecordSurvivesEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		viewers, joinLimit := rapid.IntRange(0, maxRoom).Draw(t, "viewers"), rapid.IntRange(1, 65535).Draw(t, "joinLimit")
		expected := Record{ID: EdgeID(rapid.Uint32().Draw(t, "id")), version: rapid.Uint64Max(1<<47-1).Draw(t, "version"), Load: Load{
			Viewers: viewers, JoinRoom: joinLimit - viewers, SessionRoom: rapid.IntRange(-maxRoom, maxRoom).Draw(t, "sessionRoom"),
			IsHealthy: rapid.Bool().Draw(t, "isHealthy"),
		}}
		expected.IsSlow = expected.IsHealthy && rapid.Bool().Draw(t, "isSlow")
		if actual := decodeLegacyRecord(appendLegacyRecord(nil, expected)); actual != expected {
			t.Fatalf("expected %+v, got %+v", expected, actual)
		}
	})
}

func TestLegacyRecordKeepsItsReleasedFormat(t *testing.T) {
	const expected = "01020304" + "000000000a0b" + "7ffffd" + "800006" + "0000" + "0064"
	record := Record{0x01020304, Load{Viewers: 102, JoinRoom: -2, SessionRoom: 7, IsHealthy: true}, 0x0505}
	if actual := hex.EncodeToString(appendLegacyRecord(nil, record)); actual != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}

// The parent publishes the records of zone a as it receives them, and only a summary of zone b, in which edge 4 is down.
func TestEdgeBelowALegacyParentKnowsBothZones(t *testing.T) {
	table, _ := newReportingTable(true, 1)
	sibling, _ := newReportingTable(true, 2)
	topics := sibling.BuildLegacyTopics()
	table.ReceiveLegacyTopic("loads/a", topics["loads"], testStart)
	table.ReceiveLegacyTopic("edges/1", topics["edges"], testStart)
	foreign := Registration{Zone: "b", URL: "http://foreign"}
	table.ReceiveLegacyTopic("edges/2", must(json.Marshal(appendLegacyURL(appendLegacyURL(nil, 3, 1, foreign), 4, 1, foreign))), testStart)
	const summary = "0000000000000009" + "00000032" + "0000003c" + "00000001" + "00000001" + "00000000" + "00000000" + "07" + "0000000400"
	table.ReceiveLegacyTopic("zones/b", must(json.Marshal(must(hex.DecodeString(summary)))), testStart)
	view := table.GetView(testStart)
	for id, expected := range map[EdgeID]Load{
		2: {Viewers: 102, JoinRoom: -2, SessionRoom: 7, IsHealthy: true}, 3: {JoinRoom: 1, SessionRoom: 1, IsHealthy: true}, 4: {},
	} {
		if actual, _ := view.GetLoad(id); actual != expected {
			t.Errorf("edge %d: expected %+v, got %+v", id, expected, actual)
		}
	}
	if own, other := view.GetTotals("a"), view.GetTotals("b"); own.JoinRoom != -4 || other.JoinRoom != 50 || string(topics["subscriptions"]) != `["loads/a"]` {
		t.Errorf("expected the join rooms -4 and 50, got %+v and %+v, with the subscriptions %s", own, other, topics["subscriptions"])
	}
}
