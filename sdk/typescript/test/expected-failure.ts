import assert from "node:assert/strict";

/**
 * Marks a known issue, which docs/known-issues.md must list. `check` asserts the right behavior, so the test fails
 * once the issue is fixed. Any error other than a failed assertion also fails the test.
 */
export async function expectFailure(check: () => unknown): Promise<void> {
  await assert.rejects(
    async () => {
      await check();
    },
    assert.AssertionError,
    "the expected failure did not occur: assert the behavior, and remove the known issue from docs/known-issues.md",
  );
}
