// The global that Debian's dygraph.min.js defines.
declare const Dygraph: typeof import("dygraphs").default;
type Dygraph = import("dygraphs").default;
