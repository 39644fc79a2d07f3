package transfer

import (
	"bufio"
	"context"
	"errors"
	"os"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tallyrod/tallyrod/protocol"
)

// exportLines durably creates the file at outputPath. The manifest comes first, so that it survives a truncation.
func exportLines(ctx context.Context, outputPath string, state State, onWrite func(int64, int64)) (*Manifest, error) {
	manifest := state.newManifest()
	err := state.visitEachRecord(ctx, true, func(next *protocol.WriteWithValue) error {
		manifest.addRecord(next.Write.Key, newRecord(&next.Write))
		manifest.ValueBytes += int64(len(next.Value))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return manifest, createLinesFile(outputPath, func(writeLine func(*line) error) error {
		if err := writeLine(&line{FormatVersion: exportFormat, Export: manifest}); err != nil {
			return err
		}
		var writtenCount int64
		return state.visitEachRecord(ctx, true, func(next *protocol.WriteWithValue) error {
			output := newRecordLine(&next.Write)
			switch {
			case next.Write.Tombstone:
				return writeLine(output)
			case utf8.Valid(next.Value):
				output.Value = new(string(next.Value))
			default:
				output.ValueBase64 = new([]byte(next.Value))
			}
			writtenCount++
			onWrite(writtenCount, manifest.KeyCount)
			return writeLine(output)
		})
	})
}

func newRecordLine(write *protocol.Write) *line {
	return &line{Key: write.Key, Version: write.Version, Deleted: write.Tombstone, ValueHash: write.ValueHash}
}

// createLinesFile durably writes the lines that produce passes to writeLine.
func createLinesFile(path string, produce func(writeLine func(*line) error) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, 1<<20)
	encoder := jsontext.NewEncoder(output) // It ends each object with a newline.
	if err = produce(func(next *line) error { return json.MarshalEncode(encoder, next) }); err == nil {
		err = errors.Join(output.Flush(), file.Sync())
	}
	return errors.Join(err, file.Close())
}
