// A cookie names the database that holds unsaved writes. A browser that is short of space deletes all other storage of an origin together.
import { runDetached } from "../concurrency/scope.js";
import { tryCall } from "../protocol/check.js";

/** About 400 days, the longest that browsers allow. */
const MAX_AGE_SECONDS = 34e6;

/** The origins of a host share its cookies. */
function formatPrefix(databaseName: string): string {
  return `${encodeURIComponent(databaseName + location.port)}=`;
}

/** Returns the ID of the marked database, or "" if none is marked. It is undefined without access to cookies, as in a worker. */
export function readEvictionMarker(databaseName: string): string | undefined {
  return tryCall(() => {
    const prefix = formatPrefix(databaseName);
    return (
      document.cookie
        .split("; ")
        .find((cookie) => cookie.startsWith(prefix))
        ?.slice(prefix.length) ?? ""
    );
  });
}

/** Sets the cookie, or removes it if `databaseId` is "". Setting it also asks the browser to exempt the origin from eviction. */
export function setEvictionMarker(databaseName: string, databaseId: string): void {
  if ((readEvictionMarker(databaseName) ?? databaseId) === databaseId) return;
  const cookie = `${formatPrefix(databaseName)}${databaseId};path=/;max-age=${databaseId ? MAX_AGE_SECONDS : 0};samesite=`;
  document.cookie = `${cookie}strict`;
  // A cross-site frame may set only a partitioned cookie, and an insecure page only the other.
  if (readEvictionMarker(databaseName) !== databaseId) document.cookie = `${cookie}none;secure;partitioned`;
  if (databaseId) tryCall(() => runDetached(navigator.storage.persist()));
}
