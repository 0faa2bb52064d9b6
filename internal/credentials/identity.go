// Package credentials issues and loads the identities with which nodes, publishers and
// operators authenticate each other over mutual TLS, and the keys that sign viewer sessions.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/segrelay/segrelay/internal/config"
)

// Role is what a certificate's holder may do. A node's role equals its tier.
type Role string

// The roles.
const (
	RoleOrigin    = Role(config.TierOrigin)
	RoleShield    = Role(config.TierShield)
	RoleRegional  = Role(config.TierRegional)
	RoleEdge      = Role(config.TierEdge)
	RolePublisher = Role(config.PublisherName)
	RoleOperator  = Role(config.OperatorName)
)

// IsNode reports whether r is one of the four tiers.
func (r Role) IsNode() bool {
	return r == RoleOrigin || r == RoleShield || r == RoleRegional || r == RoleEdge
}

// Identity is the subject of a certificate: its common name and organizational unit.
type Identity struct {
	Name string
	Role Role
}

// GetNodeIdentity returns the identity in the bundle of node.
func GetNodeIdentity(node config.Node) Identity { return Identity{node.Name, Role(node.Tier)} }

// ListIdentities returns every identity that needs a bundle in cluster.
func ListIdentities(cluster *config.Cluster) []Identity {
	identities := []Identity{{config.PublisherName, RolePublisher}, {config.OperatorName, RoleOperator}}
	for _, node := range cluster.Nodes {
		identities = append(identities, GetNodeIdentity(node))
	}
	return identities
}

// IdentifyPeer returns the identity of the other end of a connection whose handshake used
// Bundle.ServerTLS or Bundle.ClientTLS, such as the one in http.Request.TLS.
func IdentifyPeer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("identify peer: the connection has no peer certificate")
	}
	return parseIdentity(state.PeerCertificates[0])
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate %q: expected one role, got %d", subject.CommonName, len(subject.OrganizationalUnit))
	}
	return Identity{Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0])}, nil
}
