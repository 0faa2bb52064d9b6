package network

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
)

const (
	// uplinkAddress is the address of the Path's namespace, at which the edges reach the other nodes.
	uplinkAddress = "198.18.2.1"
	// machineSubnet has the machines' fixed addresses, and floatingSubnetIPv6 an IPv6 address for each Edge.
	machineSubnet      = "198.18.1."
	floatingSubnetIPv6 = "fd00:18::"
	// RackViewerPort is the viewer port of every machine.
	RackViewerPort = "8400"
	// addressTimeout exceeds the time after which a machine that was paused takes its addresses back.
	addressTimeout = 90 * time.Second
)

// Rack moves each Edge of a Path to a machine of its own, which is a network namespace:
//
//	viewers ─ emulator ─ router with NAT ─ switch ─ machines
//
// An Edge's address becomes a floating address, and each two consecutive edges are neighbors. The NAT is Linux's,
// as in most households' routers. IPv6 bypasses the emulator and the NAT.
type Rack struct {
	Machines []*Machine

	router namespace
}

// Machine runs one edge and keepalived.
type Machine struct {
	// FloatingAddresses are the IPv4 and IPv6 addresses that the machine owns.
	FloatingAddresses []string

	namespace
	rack               *Rack
	fixedAddress, port string
	keepalived         *localcluster.Child
}

// namespace is the path of a file on which a network namespace is mounted.
type namespace string

func createNamespace(path string) (namespace, error) {
	return namespace(path), runScript("touch %[1]s; unshare --net=%[1]s ip link set lo up", path)
}

func (n namespace) buildPrefix() []string { return []string{"nsenter", "--net=" + string(n)} }

func (n namespace) runScript(format string, values ...any) error {
	return RunCommand(append(n.buildPrefix(), "sh", "-ec", fmt.Sprintf(format, values...))...)
}

// StartRack creates the machines for an even number of path.Edges. directory receives its files.
func StartRack(path *Path, directory string) (rack *Rack, err error) {
	rack = &Rack{}
	if rack.router, err = createNamespace(filepath.Join(directory, "router")); err != nil {
		return nil, err
	}
	// Early demultiplexing would attach a viewer's socket to a packet for the emulator, which then could not be forwarded.
	err = errors.Join(runScript(`ip link add uplink type veth peer name uplink netns %s
		ip address add %s/24 dev uplink; ip address add fd00:18:2::1/64 dev uplink nodad; ip link set uplink up
		ip route add 198.18.0.0/23 via 198.18.2.2; ip route add fd00:18::/64 via fd00:18:2::2
		sysctl --quiet net.ipv4.ip_forward=1 net.ipv4.ip_early_demux=0`, rack.router, uplinkAddress),
		rack.router.runScript(`echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
		ip address add 198.18.2.2/24 dev uplink; ip address add fd00:18:2::2/64 dev uplink nodad; ip link set uplink up
		ip link add switch address 2:0:0:0:0:fe type bridge mcast_snooping 0
		ip address add 198.18.1.254/23 dev switch; ip address add fd00:18::fe/64 dev switch; ip link set switch up
		ip route add default via %s
		sysctl --quiet --ignore net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.bridge.bridge-nf-call-iptables=0
		nft 'add table nat; add chain nat out {type nat hook postrouting priority 100;}; add rule nat out ip saddr %s masquerade'`,
			uplinkAddress, ViewerAddresses))
	for index, edge := range path.Edges {
		err = errors.Join(err, rack.addMachine(index+1, edge, directory))
	}
	if err != nil {
		return nil, errors.Join(err, rack.Close())
	}
	return rack, nil
}

func (r *Rack) addMachine(number int, edge *Edge, directory string) (err error) {
	machine := &Machine{
		FloatingAddresses: []string{edge.Address, fmt.Sprint(floatingSubnetIPv6, number)},
		rack:              r, fixedAddress: fmt.Sprint(machineSubnet, number), port: fmt.Sprint("port", number),
	}
	if machine.namespace, err = createNamespace(filepath.Join(directory, fmt.Sprint("machine", number))); err != nil {
		return err
	}
	r.Machines = append(r.Machines, machine)
	return errors.Join(
		r.router.runScript("ip link add %[1]s type veth peer name eth0 netns %[2]s; ip link set %[1]s master switch up", machine.port, machine.namespace),
		machine.runScript(`echo 0 >/proc/sys/net/ipv6/conf/eth0/accept_dad
			ip address add %s/23 dev eth0; ip link set eth0 up
			ip route add default via 198.18.1.254; ip route add fd00:18::/64 dev eth0; ip route add default via fd00:18::fe`, machine.fixedAddress),
		runScript("ip address delete %[1]s/32 dev %[2]s; ip route replace default dev %[2]s table %[5]d; ip rule add priority %[3]d iif uplink from %[1]s to %[4]s table %[5]d",
			edge.Address, edge.device, rulePriority, ViewerAddresses, viewerTableID+number))
}

// ConfigureNodes gives the loopback nodes of settings their addresses in the rack. The last nodes must be one
// edge for each machine.
func (r *Rack) ConfigureNodes(settings *config.Cluster) {
	edges := settings.Nodes[len(settings.Nodes)-len(r.Machines):]
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		node.PeerListen = strings.Replace(node.PeerListen, "127.0.0.1", uplinkAddress, 1)
	}
	scheme := "http://"
	if settings.Viewer.TLSCert != "" {
		scheme = "https://"
	}
	for index, machine := range r.Machines {
		edge := &edges[index]
		edge.Listen, edge.URL = ":"+RackViewerPort, scheme+net.JoinHostPort(machine.FloatingAddresses[0], RackViewerPort)
		edge.PeerListen, edge.AdminListen = machine.fixedAddress+":8401", machine.fixedAddress+":8402"
		edge.FloatingAddresses, edge.Neighbor = machine.FloatingAddresses, edges[index^1].Name
	}
}

// Install makes the stopped edges of cluster start on their machines. It applies kernelSettingsPath there and
// starts keepalived, and returns when each machine holds its own floating addresses.
func (r *Rack) Install(cluster *localcluster.Cluster, kernelSettingsPath string) error {
	// Whichever keepalived starts first would keep all addresses for preempt_delay. After a split, the owners win at once.
	err := r.SetSplit(true)
	for index, edge := range cluster.ListNodes(config.TierEdge) {
		machine := r.Machines[index]
		edge.CommandPrefix = append(machine.buildPrefix(), edge.CommandPrefix...)
		err = errors.Join(err,
			machine.runScript("grep -v allowed_congestion_control %s | sysctl --quiet --load -", kernelSettingsPath),
			runScript("mkdir -p %[4]s; %[1]s keepalived --config %[2]s --name %[3]s --data-dir %[4]s --interface eth0 >%[5]s.conf",
				edge.Binary, edge.ConfigPath, edge.Name, edge.DataDirectory, machine.namespace),
			machine.StartKeepalived())
	}
	for index, machine := range r.Machines {
		err = errors.Join(err, machine.WaitForAddresses(machine, r.Machines[index^1]))
	}
	err = errors.Join(err, r.SetSplit(false))
	for _, machine := range r.Machines {
		err = errors.Join(err, machine.WaitForAddresses(machine))
	}
	return err
}

// SetSplit makes the switch drop all packets between machines. The router still reaches each.
func (r *Rack) SetSplit(isSplit bool) (err error) {
	for _, machine := range r.Machines {
		err = errors.Join(err, r.router.runScript("bridge link set dev %s isolated %s", machine.port, map[bool]string{true: "on", false: "off"}[isSplit]))
	}
	return err
}

// Close stops keepalived and removes the machines. The edges must have stopped.
func (r *Rack) Close() error {
	err := runScript("ip link delete uplink; umount --lazy %s", r.router)
	for _, machine := range r.Machines {
		machine.StopKeepalived()
		err = errors.Join(err, runScript("umount --lazy %s", machine.namespace))
	}
	return err
}

// SetCut makes the switch drop all packets from and to m, which keeps running and sees no error.
func (m *Machine) SetCut(isCut bool) error {
	return m.rack.router.runScript("bridge link set dev %s state %s", m.port, map[bool]string{true: "disabled", false: "forwarding"}[isCut])
}

// StartKeepalived starts keepalived with the configuration that Install has written.
func (m *Machine) StartKeepalived() error {
	prefix := string(m.namespace)
	log, err := os.OpenFile(prefix+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	arguments := append(m.buildPrefix(), "keepalived", "--dont-fork", "--log-console", "--no-syslog", "--vrrp",
		"--use-file", prefix+".conf", "--pid", prefix+".pid", "--vrrp_pid", prefix+".vrrp.pid")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	m.keepalived, err = localcluster.StartChild(command)
	return err
}

// SignalKeepalived sends signal to both processes of keepalived.
func (m *Machine) SignalKeepalived(signal syscall.Signal) error {
	return syscall.Kill(-m.keepalived.Process.Pid, signal)
}

// StopKeepalived ends keepalived, which removes its addresses.
func (m *Machine) StopKeepalived() {
	if m.keepalived.IsAlive() {
		_ = m.SignalKeepalived(syscall.SIGCONT) // It fails only if the processes have exited.
		m.keepalived.Stop(syscall.SIGTERM)
	}
}

// WaitForAddresses waits until m holds the floating addresses of owners and of no other machine.
func (m *Machine) WaitForAddresses(owners ...*Machine) error {
	arguments := append(m.buildPrefix(), "ip", "-brief", "address", "show", "eth0")
	for deadline := time.Now().Add(addressTimeout); ; time.Sleep(25 * time.Millisecond) {
		output, err := exec.Command(arguments[0], arguments[1:]...).Output()
		if err == nil && !slices.ContainsFunc(m.rack.Machines, func(owner *Machine) bool {
			return strings.Contains(string(output), " "+owner.FloatingAddresses[0]+"/") != slices.Contains(owners, owner)
		}) {
			return nil
		} else if err != nil || time.Now().After(deadline) || !m.keepalived.IsAlive() {
			log, _ := os.ReadFile(string(m.namespace) + ".log")
			return errors.Join(err, fmt.Errorf("machine %s: expected the floating addresses of %d machines, got %s%s", m.fixedAddress, len(owners), output, log))
		}
	}
}
