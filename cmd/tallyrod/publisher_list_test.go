package main

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var publisherKeyReplacer = strings.NewReplacer(
	"KEY1", protocol.NewKeyFromSeed(protocol.Hash{1}).Public().String(), "KEY2", protocol.NewKeyFromSeed(protocol.Hash{2}).Public().String())

func TestPublisherListAsPeopleSaveIt(t *testing.T) {
	expected := publisherKeyReplacer.Replace("_publishers/alice=KEY1 _publishers/zoë=KEY2 ")
	for name, text := range map[string]string{
		"spaces":            "alice KEY1\t\n\n  zoë   KEY2",
		"tabs and spaces":   "alice\t\tKEY1\nzoë KEY2\n",
		"header and spaces": "NAME PUBLIC_KEY\nalice KEY1\nzoë KEY2\n",
		"header and tabs":   "Name\tPublic Key\r\nalice\tKEY1\r\nzoë\tKEY2\r\n",
		"commas":            "alice, KEY1\nzoë ,KEY2,\n,,\n",
		"semicolons":        "sep=;\r\nname;public_key\r\n\"alice\";\"KEY1\"\r\nzoë;KEY2\r\n",
		"other columns":     "Key,Publisher,Note\nKEY1,alice,\"a; b, c\"\nKEY2,zoë,\n",
		"empty tab cell":    "key\temail\tname\tteam\nKEY1\ta@example.com\talice\tweb\nKEY2\t\tzoë\tpayments\n",
		"comments":          "# name key\n#retired,KEY1\nalice KEY1\n  #retired KEY2\n#\nzoë KEY2\n",
		"numbered rows":     "#,name,key\n1,alice,KEY1\n#2,retired,KEY1\n3,zoë,KEY2\n",
		"CR":                "alice,KEY1\rzoë,KEY2\r",
		"repeated row":      "alice,KEY1\n\ufeffzoë,KEY2\nalice,KEY1\n",
	} {
		text = publisherKeyReplacer.Replace(text)
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		testutil.RequireNoError(t, err)
		for _, content := range []string{text, "\ufeff" + text, utf16} {
			registrations, err := parsePublisherList(strings.NewReader(content))
			var actual strings.Builder
			for _, registration := range registrations {
				fmt.Fprintf(&actual, "%s=%x ", registration.Key, registration.Value)
			}
			if err != nil || actual.String() != expected {
				t.Errorf("%s: registrations are %q, error %v; expected %q", name, actual.String(), err, expected)
			}
		}
	}
}

func TestPublisherListNamesItsBadLine(t *testing.T) {
	for text, expected := range map[string]string{
		"alice,KEY1\nalice,KEY2\n":         `line 2: publisher "alice" has another key on line 1`,
		"alice,12ab\nbob,KEY2\n":           `line 1: PUBLIC_KEY "12ab"`,
		"name,key\nalice,KEY1\nbob,":       "line 3 has 1 fields",
		"alice,KEY1\n,KEY2\n":              "line 2:",
		"alice,KEY1\nzo\xeb,KEY2\n":        "line 2:",
		"\n":                               "the file is empty",
		"name\tkey\t\nalice\t\tKEY1\n":     "line 2 has 3 fields",
		"\tname\tkey\nweb\t\tKEY1\n":       "line 2:",
		"Name,Publisher,Key\njo,acme,KEY1": `line 1: columns "Name" and "Publisher" could both be`,
		"name,key,pubkey\njo,KEY1,KEY2":    `line 1: columns "key" and "pubkey" could both be`,
		"alice KEY1 KEY2\n":                "line 1 has 3 fields",
	} {
		if _, err := parsePublisherList(strings.NewReader(publisherKeyReplacer.Replace(text))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v; expected %q", text, err, expected)
		}
	}
}
