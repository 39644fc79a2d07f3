// A cookie says that a database holds unsaved writes. A browser that is short of space deletes all other storage of an origin together.
import { runDetached } from "../concurrency/scope.js";
import { tryCall } from "../protocol/check.js";

/** About 400 days, the longest that browsers allow. */
const MAX_AGE_SECONDS = 34e6;

/** The origins of a host share its cookies. */
function formatCookie(databaseName: string): string {
  return `${encodeURIComponent(databaseName + location.port)}=1`;
}

/** Is undefined without access to cookies, as in a worker. */
export function hasEvictionMarker(databaseName: string): boolean | undefined {
  return tryCall(() => document.cookie.split("; ").includes(formatCookie(databaseName)));
}

/** Sets or removes the cookie. Setting it also asks the browser to exempt the origin from eviction. */
export function setEvictionMarker(databaseName: string, isSet: boolean): void {
  if (hasEvictionMarker(databaseName) !== !isSet) return;
  const cookie = `${formatCookie(databaseName)};path=/;max-age=${isSet ? MAX_AGE_SECONDS : 0};samesite=`;
  document.cookie = `${cookie}strict`;
  // A cross-site frame may set only a partitioned cookie, and an insecure page only the other.
  if (hasEvictionMarker(databaseName) !== isSet) document.cookie = `${cookie}none;secure;partitioned`;
  if (isSet) tryCall(() => runDetached(navigator.storage.persist()));
}
