/** @param {number | null | undefined} value @param {number} digitCount */
export function formatNumber(value, digitCount = 3) {
  return typeof value === "number" && Number.isFinite(value)
    ? value.toFixed(digitCount).replace(/^-(?=[0.]+$)/, "")
    : "–";
}

/** Formats a plant time as h:mm:ss.mmm. @param {number} timeMs */
export function formatPlantTime(timeMs) {
  const elapsedMs = Math.max(timeMs, 0);
  return `${Math.floor(elapsedMs / 3_600_000)}:${new Date(elapsedMs).toISOString().slice(14, 23)}`;
}

/** Turns "node_dead" into "Node dead". @param {string} identifier */
export function formatName(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}
