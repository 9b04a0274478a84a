const rules = ["no-undef", "no-unused-vars", "no-unreachable", "no-const-assign", "no-dupe-keys"];
const globals = ["require", "module", "process", "console", "setTimeout", "setInterval", "setImmediate", "clearInterval", "Buffer"];

module.exports = [{
  languageOptions: { sourceType: "commonjs", globals: Object.fromEntries(globals.map((name) => [name, "readonly"])) },
  rules: Object.fromEntries(rules.map((name) => [name, "error"])),
}];
