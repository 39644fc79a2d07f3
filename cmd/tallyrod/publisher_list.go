package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/client"
)

var (
	// delimiterPattern captures the delimiter on either side of a public key.
	delimiterPattern = regexp.MustCompile(`([,;\t])?[ "]*\b[[:xdigit:]]{64}\b[ "]*(?:([,;\t])[ "]*[^\s,;])?`)
	// commentLinePattern spares a header whose first column is "#".
	commentLinePattern = regexp.MustCompile(`(?m)^[ \t]*#([^,;\t\n].*)?$`)
	nameHeaderPattern  = regexp.MustCompile(`(?i)^(name|publisher([ _-]?name)?)$`)
	keyHeaderPattern   = regexp.MustCompile(`(?i)^(pub(lic|lisher)?[ _-]?)?key$`)
)

// tableRow is a row with at least one field. Its fields are trimmed, and its last one is not empty.
type tableRow struct {
	lineNumber int
	fields     []string
}

// readPublisherRows splits input at the delimiter beside its first public key.
func readPublisherRows(input io.Reader) (rows []tableRow, err error) {
	text, err := readListText(input)
	if err != nil {
		return nil, err
	}
	// Concatenated files have a byte-order mark before each part.
	text = commentLinePattern.ReplaceAllString(strings.ReplaceAll(text, byteOrderMark, ""), "")
	addRow := func(lineNumber int, fields []string) {
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		for len(fields) > 0 && fields[len(fields)-1] == "" {
			fields = fields[:len(fields)-1]
		}
		if len(fields) > 0 {
			rows = append(rows, tableRow{lineNumber, fields})
		}
	}
	match := delimiterPattern.FindStringSubmatch(text)
	if match == nil || match[1]+match[2] == "" {
		for index, line := range strings.Split(text, "\n") {
			addRow(index+1, strings.Fields(line))
		}
		return rows, nil
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = rune((match[1] + match[2])[0]), -1
	reader.TrimLeadingSpace = reader.Comma != '\t' // It would also remove the tab after an empty cell.
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			if reader.Comma == '\t' {
				removeAlignmentTabs(rows)
			}
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		lineNumber, _ := reader.FieldPos(0)
		switch {
		case lineNumber == 1 && fields[0] == "sep=": // Excel's declaration of the delimiter
		case reader.Comma == '\t' && len(listFilledFields(fields)) == 1: // Tabs and spaces may be mixed.
			addRow(lineNumber, strings.Fields(strings.Join(fields, "")))
		default:
			addRow(lineNumber, fields)
		}
	}
}

func listFilledFields(fields []string) []string {
	return slices.DeleteFunc(slices.Clone(fields), func(field string) bool { return field == "" })
}

// removeAlignmentTabs treats consecutive tabs as one in a table without a header, which has two columns. Under a header they enclose empty cells.
func removeAlignmentTabs(rows []tableRow) {
	if len(rows) == 0 || slices.ContainsFunc(rows[0].fields, keyHeaderPattern.MatchString) {
		return
	}
	for index := range rows {
		rows[index].fields = listFilledFields(rows[index].fields)
	}
}

// checkSingleColumn refuses a header in which several columns match pattern.
func checkSingleColumn(header tableRow, pattern *regexp.Regexp, fieldName string) error {
	matches := slices.DeleteFunc(slices.Clone(header.fields), func(field string) bool { return !pattern.MatchString(field) })
	if len(matches) > 1 {
		return fmt.Errorf("line %d: columns %q and %q could both be the publisher's %s; rename or remove one", header.lineNumber, matches[0], matches[1], fieldName)
	}
	return nil
}

// parsePublisherList reads rows of NAME and PUBLIC_KEY. A header row may put them in any two columns.
func parsePublisherList(input io.Reader) (registrations []client.Mutation, err error) {
	rows, err := readPublisherRows(input)
	if err != nil {
		return nil, err
	} else if len(rows) == 0 {
		return nil, errors.New("the file is empty")
	}
	header := rows[0].fields
	nameColumn, keyColumn, columnCount := slices.IndexFunc(header, nameHeaderPattern.MatchString), slices.IndexFunc(header, keyHeaderPattern.MatchString), len(header)
	if nameColumn >= 0 && keyColumn >= 0 {
		if err := cmp.Or(checkSingleColumn(rows[0], nameHeaderPattern, "name"), checkSingleColumn(rows[0], keyHeaderPattern, "public key")); err != nil {
			return nil, err
		}
		rows = rows[1:]
	} else {
		nameColumn, keyColumn, columnCount = 0, 1, 2
	}
	firstRows := map[string]tableRow{}
	for _, row := range rows {
		if len(row.fields) <= max(nameColumn, keyColumn) || len(row.fields) > columnCount {
			return nil, fmt.Errorf("line %d has %d fields; expected NAME and a PUBLIC_KEY of 64 hexadecimal digits, or a first row that has the columns name and public_key",
				row.lineNumber, len(row.fields))
		}
		name, keyText := row.fields[nameColumn], row.fields[keyColumn]
		key, err := parsePublisherKey(keyText)
		var registration client.Mutation
		if err == nil {
			registration, err = client.NewRegistration(name, key)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.lineNumber, err)
		}
		if first, isRepeated := firstRows[name]; !isRepeated {
			firstRows[name], registrations = row, append(registrations, registration)
		} else if !strings.EqualFold(first.fields[keyColumn], keyText) {
			return nil, fmt.Errorf("line %d: publisher %q has another key on line %d", row.lineNumber, name, first.lineNumber)
		}
	}
	return registrations, nil
}
