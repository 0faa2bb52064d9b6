package provision

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/segrelay/segrelay/internal/config"
)

// Inventory is a list of hosts, one row per node. A host may have several rows.
type Inventory struct {
	path string
	rows []inventoryRow
}

// inventoryRow holds the cells of one row. An empty field of node takes its default.
type inventoryRow struct {
	line int
	host string
	// floatingAddresses are separated by spaces.
	floatingAddresses string
	node              config.Node
}

const inventoryColumns = "tier, host, zone, name, url, shared_url, floating_addresses, neighbor, listen, peer_listen, peer_address, admin_listen"

func (r *inventoryRow) findCell(column string) *string {
	return map[string]*string{
		"tier": (*string)(&r.node.Tier), "host": &r.host, "zone": &r.node.Zone, "name": &r.node.Name,
		"url": &r.node.URL, "shared_url": &r.node.SharedURL, "listen": &r.node.Listen, "peer_listen": &r.node.PeerListen,
		"peer_address": &r.node.PeerAddress, "admin_listen": &r.node.AdminListen, "floating_addresses": &r.floatingAddresses, "neighbor": &r.node.Neighbor,
	}[column]
}

// ReadInventory reads a CSV file whose first row names the columns, separated by commas, semicolons or tabs.
// It skips empty rows and lines that start with '#'.
func ReadInventory(path string) (*Inventory, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read inventory: %w", err)
	}
	return parseInventory(path, content)
}

func parseInventory(path string, content []byte) (*Inventory, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	content = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	reader := csv.NewReader(bytes.NewReader(content))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = findDelimiter(content), '#', -1
	reader.TrimLeadingSpace = reader.Comma != '\t' // It would otherwise remove empty cells.
	inventory := &Inventory{path: path}
	var header []string
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		line, _ := reader.FieldPos(0)
		for index := range cells {
			cells[index] = strings.TrimSpace(cells[index])
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		switch {
		case len(cells) == 0:
		case header == nil:
			header, err = parseHeader(cells)
		default:
			err = inventory.addRow(line, header, cells)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
	}
	if len(inventory.rows) == 0 {
		return nil, fmt.Errorf("%s: expected a header row such as tier,host and one row per node", path)
	}
	return inventory, nil
}

// findDelimiter returns the first comma, semicolon or tab outside comments and indentation. No column name contains one.
func findDelimiter(content []byte) rune {
	for line := range bytes.Lines(content) {
		line = bytes.TrimSpace(line)
		if index := bytes.IndexAny(line, ",;\t"); index >= 0 && line[0] != '#' {
			return rune(line[index])
		}
	}
	return ','
}

func parseHeader(cells []string) ([]string, error) {
	var header []string
	for _, cell := range cells {
		column := strings.ToLower(cell)
		if column != "" && new(inventoryRow).findCell(column) == nil {
			return nil, fmt.Errorf("unknown column %q; expected a header row with columns from %s", cell, inventoryColumns)
		}
		if column != "" && slices.Contains(header, column) {
			return nil, fmt.Errorf("duplicate column %q", cell)
		}
		header = append(header, column)
	}
	if !slices.Contains(header, "tier") || !slices.Contains(header, "host") {
		return nil, fmt.Errorf("expected the columns tier and host, got %s", strings.Join(header, ", "))
	}
	return header, nil
}

func (i *Inventory) addRow(line int, header, cells []string) error {
	row := inventoryRow{line: line}
	for index, cell := range cells {
		if cell == "" {
			continue
		}
		if index >= len(header) || header[index] == "" {
			return fmt.Errorf("cell %d (%q) has no column in the header row", index+1, cell)
		}
		*row.findCell(header[index]) = cell
	}
	row.node.Tier, row.host = config.Tier(strings.ToLower(string(row.node.Tier))), strings.ToLower(row.host)
	if !slices.Contains(config.ListTiers(), row.node.Tier) {
		return fmt.Errorf("tier: expected origin, shield, regional or edge, got %q", row.node.Tier)
	}
	if row.host == "" || !config.IsValidHost(row.host) {
		return fmt.Errorf("host: expected a DNS name or an IP address without a port, got %q", row.host)
	}
	row.node.FloatingAddresses = slices.Collect(strings.FieldsSeq(row.floatingAddresses))
	i.rows = append(i.rows, row)
	return nil
}
