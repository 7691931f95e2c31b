// The overview's readings and controls of joint control.

import { createBlock, createElement, createReading, patchChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { formatSetpoint } from "./quantities.js";
import { createSetpointForm } from "./setpoint_form.js";

export function createStationPanel() {
  const readings = createElement("dl", { id: "station-readings" });
  const form = createSetpointForm("the station", "station/setpoint", "row");
  return {
    element: createBlock("panel row station", readings, form.element),

    /** @param {import("./types").PlantStatus} status */
    update({ station, units, stale }) {
      const version = Math.max(...units.map((unit) => unit.setpoint?.version ?? 0));
      const setpoint = { mode: station.mode, value_pu: station.value_pu ?? 0, version };
      const busVoltagePu = station.bus_voltage_pu;
      // The first step enters joint control from the present bus voltage.
      const entry = busVoltagePu === null ? null : { mode: "bus_voltage", value_pu: Number(busVoltagePu.toFixed(3)) };
      const isOff = station.mode === "off";
      patchChildren(
        readings,
        createReading("Bus voltage", formatNumber(busVoltagePu, 4), "pu"),
        createReading("Station reactive power", formatNumber(station.reactive_power_pu), "pu"),
        createReading(
          "Joint control",
          stale ? "–" : formatSetpoint(setpoint),
          stale || isOff ? "" : `${station.units.length} of ${units.length} units`,
        ),
      );
      form.update({
        ...station,
        setpoint: stale ? null : setpoint,
        stepBase: stale ? null : isOff ? entry : setpoint,
        stationVersion: station.version,
        offHint: "Each unit keeps its voltage reference.",
        offNote: "",
      });
    },
  };
}
