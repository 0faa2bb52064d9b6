package playlist

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Attribute is one NAME=value pair of an attribute list.
type Attribute struct {
	Name string
	// Value excludes the quotation marks of a quoted string.
	Value  string
	Quoted bool
}

// Attributes is an attribute list (HLS section 4.2) in its original order.
// Its methods never modify the receiver, so a list may be shared.
type Attributes []Attribute

// ParseAttributes parses the text after the colon of a tag. It accepts spaces
// around names and values and a trailing comma, which some encoders write.
func ParseAttributes(list string) (Attributes, error) {
	var attributes Attributes
	for rest := strings.TrimSpace(list); rest != ""; {
		if len(attributes) == maxAttributeCount {
			return nil, fmt.Errorf("attribute list has more than %d attributes", maxAttributeCount)
		}
		attribute, remainder, err := parseAttribute(rest)
		if err != nil {
			return nil, err
		}
		if attributes.Has(attribute.Name) {
			return nil, fmt.Errorf("attribute %.60s appears twice", attribute.Name)
		}
		attributes = append(attributes, attribute)
		rest = strings.TrimSpace(remainder)
	}
	return attributes, nil
}

// maxAttributeCount bounds the quadratic duplicate check of ParseAttributes.
const maxAttributeCount = 128

// parseAttribute parses the first attribute of text and returns the text after its comma.
func parseAttribute(text string) (Attribute, string, error) {
	name, rest, found := strings.Cut(text, "=")
	name, rest = strings.TrimSpace(name), strings.TrimSpace(rest)
	if !found || name == "" || strings.ContainsFunc(name, isInvalidNameRune) {
		return Attribute{}, "", fmt.Errorf("expected NAME=value in attribute list, got %.60q", text)
	}
	quotedText, quoted := strings.CutPrefix(rest, `"`)
	if !quoted {
		value, rest, _ := strings.Cut(rest, ",")
		if value = strings.TrimSpace(value); value == "" || strings.Contains(value, `"`) {
			return Attribute{}, "", fmt.Errorf("attribute %.60s has the invalid value %.60q", name, value)
		}
		return Attribute{Name: name, Value: value}, rest, nil
	}
	value, rest, closed := strings.Cut(quotedText, `"`)
	if !closed {
		return Attribute{}, "", fmt.Errorf("attribute %.60s has no closing quotation mark", name)
	}
	rest, separated := strings.CutPrefix(strings.TrimSpace(rest), ",")
	if !separated && rest != "" {
		return Attribute{}, "", fmt.Errorf("expected a comma after attribute %.60s, got %.60q", name, rest)
	}
	return Attribute{Name: name, Value: value, Quoted: true}, rest, nil
}

func isInvalidNameRune(r rune) bool {
	return !('A' <= r && r <= 'Z' || 'a' <= r && r <= 'z' || '0' <= r && r <= '9' || r == '-' || r == '_')
}

func (a Attributes) findIndex(name string) int {
	return slices.IndexFunc(a, func(attribute Attribute) bool { return attribute.Name == name })
}

// Has reports whether the list contains the attribute name.
func (a Attributes) Has(name string) bool { return a.findIndex(name) >= 0 }

// Get returns the value of the attribute name, or "" if it is absent.
func (a Attributes) Get(name string) string {
	if index := a.findIndex(name); index >= 0 {
		return a[index].Value
	}
	return ""
}

// IsQuoted reports whether the list has the attribute name as a quoted string.
func (a Attributes) IsQuoted(name string) bool {
	index := a.findIndex(name)
	return index >= 0 && a[index].Quoted
}

// With returns a copy of the list in which attribute replaces the attribute of
// the same name, or is appended. A quoted value must not contain a quotation
// mark or a line break, because HLS has no escape syntax.
func (a Attributes) With(attribute Attribute) Attributes {
	result := slices.Clone(a)
	if index := a.findIndex(attribute.Name); index >= 0 {
		result[index] = attribute
		return result
	}
	return append(result, attribute)
}

// WithQuoted is With for a quoted-string value.
func (a Attributes) WithQuoted(name, value string) Attributes {
	return a.With(Attribute{Name: name, Value: value, Quoted: true})
}

// Without returns a copy of the list that lacks the attribute name.
func (a Attributes) Without(name string) Attributes {
	return slices.DeleteFunc(slices.Clone(a), func(attribute Attribute) bool { return attribute.Name == name })
}

// String returns the list in playlist syntax.
func (a Attributes) String() string {
	pairs := make([]string, len(a))
	for index, attribute := range a {
		if attribute.Quoted {
			pairs[index] = attribute.Name + `="` + attribute.Value + `"`
		} else {
			pairs[index] = attribute.Name + "=" + attribute.Value
		}
	}
	return strings.Join(pairs, ",")
}

// GetDeclaredByteRate returns BANDWIDTH in bytes per second, or 0 if there is none, as in EXT-X-MEDIA.
func (a Attributes) GetDeclaredByteRate() float64 {
	bitsPerSecond, _ := strconv.ParseUint(a.Get("BANDWIDTH"), 10, 63) // ParseMultivariant has validated it.
	return float64(bitsPerSecond) / 8
}
