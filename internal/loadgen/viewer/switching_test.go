package viewer

import "testing"

func TestViewerDoesNotSwitchBeforeItHasProbedASilentServer(t *testing.T) {
	v := newViewer(&Load{}, viewerProfile{}, nil)
	v.levels, v.history.segmentCount = make([]level, 2), 1
	v.load.SwitchToHighest()
	for mode, expected := range map[reloadMode]int{reloadBlocking: 1, reloadProbing: 0, reloadPolling: 1} {
		if v.video.mode = mode; v.chooseLevel() != expected {
			t.Errorf("reloadMode %d: expected level %d, got %d", mode, expected, v.chooseLevel())
		}
	}
}
