package network

import "net/netip"

// userTableID is the routing table of line 0 for SetUserLine. The other lines' tables follow it.
const userTableID = 2000

// SetDefaultLine makes new sockets without a source address, such as a browser's, use line number index.
func (p *Path) SetDefaultLine(index int) error {
	return runScript("ip route replace default dev %s src %s table %d", viewerDevice, getLineAddress(index), viewerTableID)
}

// SetUserLine makes the sockets of userID that have no source address use line number index, in place of the default line.
func (p *Path) SetUserLine(userID, index int) error {
	return runScript(`ip route replace default dev %[1]s src %[2]s table %[3]d
		ip rule add priority %[4]d iif lo to %[5]s0/24 uidrange %[6]d-%[6]d table %[3]d`,
		viewerDevice, getLineAddress(index), userTableID+index, rulePriority-1, edgeSubnet, userID)
}

func getLineAddress(index int) netip.Addr {
	address := ViewerAddresses.Addr().As4()
	address[2], address[3] = byte(index>>8), byte(index)
	return netip.AddrFrom4(address)
}
