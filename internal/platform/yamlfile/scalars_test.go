package yamlfile

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallyrod/tallyrod/protocol"
)

type Limits struct {
	MaxConnections int `yaml:"max_connections,omitempty"`
}

type settings struct {
	Limits    `yaml:",inline"`
	Name      string
	Names     map[string]string
	Seed      uint64
	Port      uint16
	Fraction  *float64
	Plaintext bool
	Retention time.Duration
	Key       protocol.PublicKey
	Nodes     []settings
}

func TestStringKeepsItsText(t *testing.T) {
	for _, text := range []string{"0123", "2027.10", "1e3", "0x1F", "1_000", "+1", "True", ".inf", "no", "2027-01-09", "12345678901234567890123"} {
		var actual settings
		err := Decode(fmt.Appendf(nil, "name: &n %s\nnames: {%[1]s: *n}\nnodes: [&m {name: !!str %[1]s}, {<<: *m}]\n", text), &actual)
		if expected := (settings{Name: text, Names: map[string]string{text: text}, Nodes: []settings{{Name: text}, {Name: text}}}); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s gives %+v, error %v", text, actual, err)
		}
	}
}

func TestValuesAreExactInEveryEncoding(t *testing.T) {
	text := "%YAML 1.2\r\n---\r\nname: >-\r\n  zoë\r\nseed: 18446744073709551615 # comment\r\nmax_connections: '-7'\r\nfraction: 010\r\nplaintext: true\r\nretention: 168h\r\nkey: 01" + strings.Repeat("0", 62)
	expected := settings{Limits: Limits{-7}, Name: "zoë", Seed: math.MaxUint64, Fraction: new(10.0), Plaintext: true, Retention: 168 * time.Hour, Key: protocol.PublicKey{1}}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, content := range []string{text, "\ufeff" + text, utf16} {
		var actual settings
		if err := Decode([]byte(content), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%.20q gives %+v, error %v", content, actual, err)
		}
	}
}

func TestInvalidValueNamesItsFieldAndLine(t *testing.T) {
	for line, expected := range map[string]string{
		"max_connections: 16.384":    `max_connections is "16.384": expected a decimal integer`,
		"max_connections: 16,384":    `max_connections is "16,384"`,
		"max_connections: 16_384":    `max_connections is "16_384"`,
		"max_connections: 16.000":    `max_connections is "16.000"`,
		"seed: 2GiB":                 `seed is "2GiB"`,
		"seed: 0123":                 `seed is "0123"`,
		"seed: -1":                   `seed is "-1": expected an integer in the range of uint64`,
		"seed: !!int 1.5":            `tag "!!int" is not supported`,
		"nodes: [{}, {port: 65536}]": `nodes[1].port is "65536"`,
		"<<: {seed: 1.5}":            `seed is "1.5"`,
		"fraction: 0,5":              `fraction is "0,5": expected a number`,
		"plaintext: yes":             `plaintext is "yes": expected true or false`,
		"retention: 7d":              `retention is "7d": expected a duration`,
		"key: 12":                    `key is "12"`,
		"name: zo\xeb":               "invalid encoding",
		"n\x00a\x00":                 "invalid encoding",
	} {
		if err := Decode([]byte("# comment\n"+line), new(settings)); err == nil || !strings.HasPrefix(err.Error(), "line 2: "+expected) {
			t.Errorf("%q gives error %v; expected %q on line 2", line, err, expected)
		}
	}
}
