package simulation

import (
	"fmt"
	"slices"
	"time"
)

// fault injects itself and returns its name and the function that ends it.
type fault func() (name string, repair func())

// scheduleFault injects a fault at start and ends it after duration. targets are the hosts that it disturbs.
func (c *cluster) scheduleFault(start, duration time.Duration, inject fault, targets ...*host) {
	c.schedule(start-c.elapsed, func() {
		name, repair := inject()
		c.log("FAULT for %v: %s", duration.Round(time.Millisecond), name)
		markTargets := func(change int) {
			for _, target := range targets {
				target.faultCount, target.disturbedAt = target.faultCount+change, c.elapsed
			}
		}
		markTargets(1)
		c.schedule(duration, func() {
			c.log("END: %s", name)
			markTargets(-1)
			repair()
		})
	})
}

// drawHostFault returns a fault of a host's process or disk.
func (c *cluster) drawHostFault(target *host, mayLoseDisk bool) fault {
	faults := []fault{c.newCrash(target, "crash", func() {}), c.newPowerCut(target), c.newPause(target), c.newSlowDisk(target), c.newFullDisk(target)}
	if mayLoseDisk {
		faults = append(faults, c.newCrash(target, "empty disk", target.disk.erase), c.newOldDisk(target), c.newDamagedDisk(target))
	}
	return drawElement(c, faults)
}

// newCrash kills the process, changes the disk, and starts a new process at the end.
func (c *cluster) newCrash(target *host, name string, changeDisk func()) fault {
	return func() (string, func()) {
		if target.process.isDead {
			return "none", func() {}
		}
		target.process.kill()
		changeDisk()
		return name + " of " + target.name, target.start
	}
}

func (c *cluster) newPowerCut(target *host) fault {
	return c.newCrash(target, "power cut", target.disk.dropUnsyncedFiles)
}

func (c *cluster) newOldDisk(target *host) fault {
	restore := target.disk.takeSnapshot()
	return c.newCrash(target, "old disk", restore)
}

func (c *cluster) newDamagedDisk(target *host) fault {
	return c.newCrash(target, "damaged disk", func() {
		target.disk.hasLostData = true
		for _, file := range target.disk.listFiles() {
			if c.random.IntN(3) == 0 {
				delete(target.disk.isDurable, file)
			}
		}
		if c.random.IntN(2) == 0 {
			target.disk.state = nil
		}
	})
}

func (c *cluster) newPause(target *host) fault {
	return func() (string, func()) {
		if target.process.isPaused {
			return "none", func() {}
		}
		target.process.isPaused = true
		return "pause of " + target.name, target.process.resume
	}
}

func (c *cluster) newSlowDisk(target *host) fault {
	return func() (string, func()) {
		delay := c.drawDuration(300*time.Millisecond, 5*time.Second)
		target.disk.extraDelay += delay
		return "slow disk of " + target.name, func() { target.disk.extraDelay -= delay }
	}
}

func (c *cluster) newFullDisk(target *host) fault {
	return func() (string, func()) {
		target.disk.fullCount++
		return "full disk of " + target.name, func() { target.disk.fullCount-- }
	}
}

func (c *cluster) newEncoderPause(publisher *host) fault {
	return func() (string, func()) {
		c.encoderPauseCounts[publisher]++
		return "pause of the encoder of " + publisher.name, func() { c.encoderPauseCounts[publisher]-- }
	}
}

func (c *cluster) newForcedTakeover(publisher *host) fault {
	return func() (string, func()) {
		p := c.publishers[publisher]
		p.run(func() { p.writer.ForceTakeover(p.now()) })
		return "forced takeover by " + publisher.name, func() {}
	}
}

// linkFault is what happens to the traffic between two sets of hosts.
type linkFault int

const (
	linkCut linkFault = iota
	linkCutOutbound
	linkCutInbound
	linkSlow
	linkFaultCount
)

func (c *cluster) drawLinkFault(side, otherSide []*host) fault {
	return c.newLinkFault(linkFault(c.random.IntN(int(linkFaultCount))), side, otherSide)
}

func (c *cluster) newLinkFault(kind linkFault, side, otherSide []*host) fault {
	return func() (string, func()) {
		delay := c.drawDuration(100*time.Millisecond, 1500*time.Millisecond)
		apply := func(sign int) {
			for _, from := range side {
				for _, to := range otherSide {
					outbound, inbound := c.getLink(from, to), c.getLink(to, from)
					if kind == linkSlow {
						outbound.extraDelay += time.Duration(sign) * delay
						inbound.extraDelay += time.Duration(sign) * delay
					}
					if kind == linkCut || kind == linkCutOutbound {
						outbound.cutCount += sign
					}
					if kind == linkCut || kind == linkCutInbound {
						inbound.cutCount += sign
					}
				}
			}
		}
		apply(1)
		description := [...]string{"cut", "outbound cut", "inbound cut", "delay of " + delay.String()}[kind]
		return fmt.Sprintf("%s between %v and %v", description, listNames(side), listNames(otherSide)), func() { apply(-1) }
	}
}

func (c *cluster) listOtherHosts(excluded ...*host) []*host {
	return slices.DeleteFunc(c.listHosts(), func(candidate *host) bool { return slices.Contains(excluded, candidate) })
}

func listNames(hosts []*host) (names []string) {
	for _, named := range hosts {
		names = append(names, named.name)
	}
	return names
}

func drawElement[Element any](c *cluster, choices []Element) Element {
	return choices[c.random.IntN(len(choices))]
}
