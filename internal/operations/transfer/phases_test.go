package transfer

import "testing"

func TestNewFilePrecedesAChangedManifest(t *testing.T) {
	var source Source
	manifestPhase := source.findPhase(&Change{Key: "app/latest.json", Action: ActionUpdate})
	for _, key := range []string{"app/2/index.android.bundle", "app/2/Release.zip", "app/2/Sources.tar.gz", "app/2/Packages.txt", "app/2/index.html"} {
		if actual := source.findPhase(&Change{Key: key, Action: ActionCreate}); actual >= manifestPhase {
			t.Errorf("the new key %q has phase %d, and the manifest has %d", key, actual, manifestPhase)
		}
	}
}

func TestRepositoryMetadataFollowsItsTargets(t *testing.T) {
	var source Source
	for _, keys := range [][]string{{"pool/a.deb", "main/Packages.xz", "Release.gpg"}, {"a.whl", "simple/a/index.html", "simple/index.html"}, {"a.rpm", "repomd.xml.asc"}, {"a.bin", "targets.json", "snapshot.json", "2.root.json"}} {
		for _, action := range []Action{ActionCreate, ActionUpdate} {
			for index, key := range keys[1:] {
				if source.findPhase(&Change{Key: key, Action: action}) <= source.findPhase(&Change{Key: keys[index], Action: action}) {
					t.Errorf("%s: key %q does not follow %q", action, key, keys[index])
				}
			}
		}
	}
}
