import js from "@eslint/js";
import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

const examplePage = { files: ["example/*.js"], languageOptions: { globals: { console: false, document: false, TextDecoder: false } } };
const dashboardGlobals = ["AbortSignal", "addEventListener", "document", "fetch", "location", "Node", "setTimeout"];
const dashboardPage = { files: ["**/assets/*.js"], languageOptions: { globals: Object.fromEntries(dashboardGlobals.map((name) => [name, false])) } };

export default defineConfig({ ignores: ["**/dist"] }, js.configs.recommended, examplePage, dashboardPage, {
  files: ["**/*.ts"],
  extends: [typescript.configs.strictTypeChecked],
  languageOptions: { parserOptions: { projectService: true } },
  rules: {
    "@typescript-eslint/no-confusing-void-expression": "off",
    "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true, allowNullish: true }],
    "@typescript-eslint/no-floating-promises": ["error", { allowForKnownSafeCalls: [{ from: "package", package: "node:test", name: ["test"] }] }],
  },
});
