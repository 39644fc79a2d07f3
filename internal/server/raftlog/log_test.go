package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func openLog(t testing.TB, fileSystem vfs.FS, path string, applied Position) *Log {
	log, err := Open(Options{FileSystem: fileSystem, Path: path, RetainedBytes: 8 << 10, Applied: applied})
	testutil.RequireNoError(t, err)
	return log
}

func makeEntry(term, index uint64) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: fmt.Appendf(nil, "%d/%0200d", term, index)}
}

// checkEntries compares every stored entry with terms, which is indexed by Raft index, and returns the log's bounds.
func checkEntries(t *testing.T, log *Log, terms []uint64) (base, last Position) {
	t.Helper()
	if base, last = log.GetBounds(); base == last {
		return base, last
	}
	entries, err := log.Entries(base.Index+1, last.Index+1, math.MaxUint64)
	testutil.RequireNoError(t, err)
	for offset, entry := range entries {
		index := base.Index + 1 + uint64(offset)
		if expected := makeEntry(terms[index], index); entry.GetTerm() != terms[index] || !bytes.Equal(entry.GetData(), expected.GetData()) {
			t.Fatalf("entry %d has term %d; expected %d", index, entry.GetTerm(), terms[index])
		}
	}
	return base, last
}

func TestSyncedChangesSurvivePowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		log, terms, applied, term := openLog(t, fileSystem, "/raft", Position{}), []uint64{0}, Position{}, uint64(1)
		for range 300 {
			switch lastIndex := uint64(len(terms) - 1); random.IntN(20) {
			case 0: // a new leader replaces the unapplied entries
				term++
				terms = terms[:applied.Index+1]
			case 1:
				applied = Position{Term: terms[lastIndex], Index: lastIndex}
				testutil.RequireNoError(t, log.Compact(applied.Index, 1))
			case 2:
				terms = append(terms, term, term)
				applied = Position{Term: term, Index: lastIndex + 2}
				testutil.RequireNoError(t, log.Reset(applied))
			case 3:
				crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				expected := log.GetState()
				testutil.RequireNoError(t, log.Close())
				fileSystem, log = crashed, openLog(t, crashed, "/raft", applied)
				if state := log.GetState(); log.IsDamaged || state.GetTerm() != expected.GetTerm() || state.GetVote() != expected.GetVote() {
					t.Fatalf("seed %d: state is %v; expected %v", seed, state, expected)
				}
				if base, last := checkEntries(t, log, terms); last.Index != lastIndex || base.Index > applied.Index {
					t.Fatalf("seed %d: log is (%d, %d]; expected (at most %d, %d]", seed, base.Index, last.Index, applied.Index, lastIndex)
				}
			}
			terms = append(terms, term)
			log.SetState(&raftpb.HardState{Term: new(term), Vote: new(term + 7), Commit: new(applied.Index)})
			testutil.RequireNoError(t, log.Append([]*raftpb.Entry{makeEntry(term, uint64(len(terms)-1))}))
			testutil.RequireNoError(t, log.Sync())
		}
		testutil.RequireNoError(t, log.Close())
	}
}

// Raft counts votes by the membership at its commit index, which must not be older than the one that came with the last entry.
func TestEntriesOfEveryLengthSurviveAcrossBlocks(t *testing.T) {
	random, options := rand.New(rand.NewPCG(1, 0)), Options{FileSystem: vfs.Default, Path: t.TempDir(), RetainedBytes: 1 << 20}
	var expected [][]byte
	for range 4 {
		log, err := Open(options)
		testutil.RequireNoError(t, err)
		if _, last := log.GetBounds(); last.Index != uint64(len(expected)) {
			t.Fatalf("last index is %d; expected %d", last.Index, len(expected))
		}
		for offset, data := range expected {
			entries, err := log.Entries(uint64(offset+1), uint64(offset+2), math.MaxUint64)
			if testutil.RequireNoError(t, err); !bytes.Equal(entries[0].GetData(), data) {
				t.Fatalf("entry %d has %d bytes that differ from the %d appended", offset+1, len(entries[0].GetData()), len(data))
			}
		}
		for range 40 {
			length := random.IntN(20 << 10)
			expected = append(expected, bytes.Repeat([]byte{byte(len(expected) + 1)}, length))
			entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(expected))), Data: expected[len(expected)-1]}
			testutil.RequireNoError(t, errors.Join(log.Append([]*raftpb.Entry{entry}), log.Sync()))
		}
		testutil.RequireNoError(t, log.Close())
	}
}

func TestTornWriteKeepsNoEntryWithoutItsCommitIndex(t *testing.T) {
	fileSystem, applied := vfs.NewCrashableMem(), Position{Term: 1, Index: 1}
	log := openLog(t, fileSystem, "/raft", applied)
	path, begin := log.getSegmentPath(log.active.number), log.offset
	testutil.RequireNoError(t, log.Append([]*raftpb.Entry{makeEntry(1, 2), makeEntry(1, 3)}))
	log.SetState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(2))})
	testutil.RequireNoError(t, errors.Join(log.Sync(), log.Close()))
	for end := begin; end <= log.offset; end++ {
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		file, err := crashed.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt(make([]byte, log.offset-end), end)
		testutil.RequireNoError(t, errors.Join(err, file.Close()))
		expectedLast, expectedCommit := applied.Index, applied.Index
		if end == log.offset {
			expectedLast, expectedCommit = 3, 2
		}
		for range 2 { // The second Open follows the checksum chain into the segment that the first has started.
			reopened := openLog(t, crashed, "/raft", applied)
			if _, last := reopened.GetBounds(); last.Index != expectedLast || reopened.GetState().GetCommit() != expectedCommit || reopened.IsDamaged {
				t.Fatalf("write torn at byte %d: last index is %d, commit index %d and IsDamaged %t; expected %d, %d and false",
					end-begin, last.Index, reopened.GetState().GetCommit(), reopened.IsDamaged, expectedLast, expectedCommit)
			}
			testutil.RequireNoError(t, reopened.Close())
		}
	}
}

func TestEarlierFullDiskDoesNotFailTheNextSegment(t *testing.T) {
	var isFull atomic.Bool
	refused := make(chan struct{}, 1)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isFull.CompareAndSwap(true, false) {
			refused <- struct{}{}
			return syscall.ENOSPC
		}
		return nil
	}))
	log, terms := openLog(t, fileSystem, "/raft", Position{}), []uint64{0}
	for isFull.Store(true); len(terms) <= 100; terms = append(terms, 1) {
		testutil.RequireNoError(t, log.Append([]*raftpb.Entry{makeEntry(1, uint64(len(terms)))}))
		testutil.RequireNoError(t, log.Sync())
	}
	<-refused
	checkEntries(t, log, terms)
	testutil.RequireNoError(t, log.Close())
}

// writeLog stores entries 1 to 100 of term 1 and returns their terms and the segment files.
func writeLog(t *testing.T, path string) (terms []uint64, files []string) {
	log := openLog(t, vfs.Default, path, Position{})
	for terms = []uint64{0}; len(terms) <= 100; terms = append(terms, 1) {
		testutil.RequireNoError(t, log.Append([]*raftpb.Entry{makeEntry(1, uint64(len(terms)))}))
		testutil.RequireNoError(t, log.Sync())
	}
	testutil.RequireNoError(t, log.Close())
	files, err := filepath.Glob(filepath.Join(path, "0*"))
	testutil.RequireNoError(t, err)
	return terms, files
}

func changeByte(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	data[offset] ^= 2
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

func TestDamageLeavesAValidPrefix(t *testing.T) {
	path := t.TempDir()
	terms, files := writeLog(t, path)
	changeByte(t, files[len(files)/2], 500)
	for _, isFirstOpen := range []bool{true, false} {
		log := openLog(t, vfs.Default, path, Position{Term: 1, Index: 10})
		if _, last := checkEntries(t, log, terms); log.IsDamaged != isFirstOpen || last.Index < 30 || last.Index > 60 {
			t.Errorf("IsDamaged is %t and the last index is %d", log.IsDamaged, last.Index)
		}
		testutil.RequireNoError(t, log.Close())
	}
}

func TestLogRestartsAtAnAppliedPositionThatItLacks(t *testing.T) {
	for _, applied := range []Position{{Term: 1, Index: 200}, {Term: 2, Index: 50}} {
		path := t.TempDir()
		writeLog(t, path)
		log := openLog(t, vfs.Default, path, applied)
		if base, last := log.GetBounds(); base != applied || last != applied || log.GetState().GetCommit() != applied.Index {
			t.Errorf("log is (%v, %v]; expected it to be empty at %v", base, last, applied)
		}
		testutil.RequireNoError(t, log.Close())
	}
}

func TestCompactionKeepsUnsyncedAndRecentEntries(t *testing.T) {
	path := t.TempDir()
	terms, _ := writeLog(t, path)
	log := openLog(t, vfs.Default, path, Position{Term: 1, Index: 100})
	defer func() { testutil.RequireNoError(t, log.Close()) }()
	for _, step := range []struct{ durableIndex, minimumBase, maximumBase uint64 }{{30, 20, 29}, {100, 70, 85}} {
		testutil.RequireNoError(t, log.Compact(step.durableIndex, 1))
		if base, _ := checkEntries(t, log, terms); base.Index < step.minimumBase || base.Index > step.maximumBase {
			t.Errorf("%+v: base index is %d", step, base.Index)
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	path := t.TempDir()
	_, files := writeLog(t, path)
	changeByte(t, files[0], 11)
	if _, err := Open(Options{FileSystem: vfs.Default, Path: path, RetainedBytes: 8 << 10}); !strings.Contains(fmt.Sprint(err), "format version 3") {
		t.Errorf("error is %v", err)
	}
}

func FuzzReplaySegment(f *testing.F) {
	var seed encoder
	seed.appendSegmentHeader()
	seed.appendRecord(record{kind: kindReset, fields: [3]uint64{1, 1}})
	seed.appendRecord(record{kindEntry, [3]uint64{1, 2}, []byte("data")})
	seed.appendRecord(record{kind: kindState, fields: [3]uint64{1, 0, 2}})
	f.Add(seed.buffer)
	f.Fuzz(func(t *testing.T, data []byte) {
		var replayed contents
		_, _ = replayed.replaySegment(data, new(segment))
		for offset, entry := range replayed.entries {
			if entry.GetIndex() != replayed.entries[0].GetIndex()+uint64(offset) {
				t.Fatalf("entry %d is at offset %d", entry.GetIndex(), offset)
			}
		}
	})
}

// BenchmarkSync appends the batch of one tick at 4,000 writes/s.
func BenchmarkSync(b *testing.B) {
	log, err := Open(Options{FileSystem: vfs.Default, Path: b.TempDir(), RetainedBytes: 128 << 20})
	testutil.RequireNoError(b, err)
	data := make([]byte, 7<<10)
	for index := uint64(1); b.Loop(); index++ {
		testutil.RequireNoError(b, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: data}}))
		testutil.RequireNoError(b, log.Sync())
	}
	testutil.RequireNoError(b, log.Close())
}
