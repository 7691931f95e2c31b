import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["build/", "dist/", "runs/"] },
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, Dygraph: "readonly" } },
    rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" },
  },
];
