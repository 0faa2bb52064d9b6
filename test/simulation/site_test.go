package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestSiteFaultSchedules(t *testing.T) { runSchedules(t, selectSiteFault, 80) }

// siteScenarios fail an origin together with a publisher.
var siteScenarios = []scenario{
	{name: "the standby's site loses its uplink and then its power", schedule: scheduleStandbySiteLoss},
	{name: "the sites split, each with some shields", schedule: func(c *cluster) {
		c.requireListedRecordsSaved()
		scheduleSplit(c)
	}},
}

func TestWholeSiteSchedules(t *testing.T) { runSchedules(t, selectWholeSite, 80) }

// selectWholeSite cuts off, pauses or switches off an origin together with either publisher, and then lets them return.
func selectWholeSite(seed uint64) scenario {
	return scenario{name: "a whole site fails and returns", hasParts: seed%3 == 1, schedule: func(c *cluster) {
		c.addEdges()
		c.requireFreshness(maxViewerLag)
		site := []*host{drawElement(c, c.originHosts), drawElement(c, c.publisherHosts)}
		start, duration := c.drawDuration(8*time.Second, 9*time.Second), c.drawDuration(3*time.Second, 24*time.Second)
		if seed%3 == 0 {
			c.isEnabled[invariantNoFork] = false // Both sides number segments.
			c.scheduleFault(start, duration, c.newLinkFault(linkCut, site, append(c.listOtherHosts(site...), c.edgeHosts...)), c.listHosts()...)
			return
		}
		inject := drawElement(c, []func(*host) fault{c.newPause, c.newPowerCut})
		for _, failed := range site {
			c.scheduleFault(start, duration+c.drawDuration(0, time.Second), inject(failed), failed)
		}
	}}
}

func selectSiteFault(seed uint64) scenario { return siteScenarios[seed%uint64(len(siteScenarios))] }

func scheduleStandbySiteLoss(c *cluster) {
	c.requireListedRecordsSaved()
	site := []*host{drawElement(c, c.originHosts), c.findOtherPublisher(c.findWriter().host)}
	cutDuration, outageDuration := c.drawDuration(4*time.Second, 9*time.Second), c.drawDuration(time.Second, 18*time.Second)
	c.scheduleFault(faultsStart, cutDuration, c.newLinkFault(linkCut, site, c.listOtherHosts(site...)), c.listHosts()...)
	for _, failed := range site {
		c.scheduleFault(faultsStart+cutDuration, outageDuration+c.drawDuration(0, 3*time.Second), c.newPowerCut(failed), failed)
	}
}

// requireListedRecordsSaved checks ten times a second that both origins have fsynced what any shield lists in the
// window that ends at the writer's saved MSN, whatever its epoch.
func (c *cluster) requireListedRecordsSaved() {
	c.schedule(100*time.Millisecond, c.requireListedRecordsSaved)
	active := c.findWriter()
	if active == nil {
		return
	}
	statuses := active.writer.BuildStatus().Renditions
	for _, name := range c.renditionNames {
		savedMSN := statuses[name].SavedMSN
		for _, shield := range c.shieldHosts {
			held := c.shields[shield].store.Rendition(streamName, name)
			if savedMSN == nil || held == nil || held.Window() == nil {
				continue
			}
			for _, listed := range held.Window().Segments {
				isDurable := func(origin *host) bool { return origin.disk.everDurable[listed] }
				// A power cut can destroy an origin's only copy before any inventory has named it.
				isKnown := slices.ContainsFunc(c.originHosts, isDurable)
				if isKnown && listed.MSN <= *savedMSN && listed.MSN+listedSegments > *savedMSN && !(isDurable(c.originHosts[0]) && isDurable(c.originHosts[1])) {
					c.reportViolation(invariantSavedIsTrue, "MSN %d is reported as saved, but %s lists %s, which one origin lacks", *savedMSN, shield.name, describeSegment(listed))
				}
			}
		}
	}
}
