# The target was lost with disks that were replaced one at a time

- **Found by** a model that tested the station's versioned target: u01 set the target while u02 was cut off, and left joint control. After its four disks were replaced and the gateways had restarted, the older target returned.
- **Cause.** A controller outside joint control had no source of the target.
- **Fix.** A gateway sends the target to each such unit of which a controller's status lacks it. A replaced disk therefore needs a gateway, within about 100 cycles, and not only its peers.
- **Cost.** One message and one write of the header for each such unit and new target.
- **Test.** `StationTarget.SurvivesDisksLostOneAtATimeOutsideJointControl`.
