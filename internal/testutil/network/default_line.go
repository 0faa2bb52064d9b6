package network

import "net/netip"

// SetDefaultLine makes new sockets without a source address, such as a browser's, use line number index.
func (p *Path) SetDefaultLine(index int) error {
	address := ViewerAddresses.Addr().As4()
	address[2], address[3] = byte(index>>8), byte(index)
	return runScript("ip route replace default dev %s src %s table %d", viewerDevice, netip.AddrFrom4(address), viewerTableID)
}
