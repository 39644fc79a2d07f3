package transfer

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestTreeExportReportsFailedSync(t *testing.T) {
	defer func(original func(*os.File) error) { syncFile = original }(syncFile)
	state := State{VisitRecords: func(_ bool, visit func(*protocol.RecordsResponse) error) error {
		return visit(&protocol.RecordsResponse{Records: []protocol.WriteWithValue{{Write: protocol.Write{Key: "a/key", Version: 1}}}})
	}}
	for _, name := range []string{"key", filepath.Base(manifestPath)} {
		syncFile = func(file *os.File) error {
			if filepath.Base(file.Name()) == name {
				return syscall.EIO
			}
			return nil
		}
		if _, err := exportTree(t.Context(), t.TempDir(), state, func(int64, int64) {}); !errors.Is(err, syscall.EIO) {
			t.Errorf("after a failed sync of %s, the error is %v", name, err)
		}
	}
}

// encodeUTF16 encodes ASCII text, in which "~" stands for a lone surrogate.
func encodeUTF16(order binary.AppendByteOrder, text string) []byte {
	encoded := order.AppendUint16(nil, 0xfeff)
	for _, character := range text {
		if character == '~' {
			character = 0xd800
		}
		encoded = order.AppendUint16(encoded, uint16(character))
	}
	return encoded
}

func TestUTF16HidesNoPrivateKeyAndIsNotAltered(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		if err := checkContent(encodeUTF16(order, "-----BEGIN "+privateKeyMarkers[0])); !errors.Is(err, errSensitive) {
			t.Errorf("%v: a private key gives error %v", order, err)
		}
		if err := checkRefused(t, encodeUTF16(order, `{"key": "key", "value": "a~bc"}`), true); err != nil {
			t.Errorf("%v: with a lone surrogate, %v", order, err)
		}
	}
}
