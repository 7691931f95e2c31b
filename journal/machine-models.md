# GENROU, HYGOV and ratings

## GENROU

It shares GENSAL's direct axis, stator and integration, and adds one flux. Its saturation depends on the subtransient flux,
which the terminal's values give, so the steady state needs no iteration: saturation only shortens Xq. It matched PSS/E's
angle within 0.004 degrees at the first attempt.

## HYGOV

The water column's time constant is g Tw / 2, which goes to 0 as the gate closes after a load rejection. Inside Heun's step
it would be unstable there, unless the gate had an artificial floor. The governor takes one implicit step after the
machine's instead, whose flow is the root of a quadratic and exists at g = 0. Its first-order error is 2.3e-4 of a step response.

The first comparison with PSS/E's HYGOV case was 1.7 degrees and 0.7% off. The governor was not the cause: the case has
S(1.0) = 0 and S(1.2) = 1, and its initial angle, 58.96 degrees, is that of a machine without saturation. With saturation
off the error is 0.006 degrees. The importer now does the same. That case's gate has a lag of 20.5 s and hardly moves, so a
closed form checks the governor as well.

PSS/E keeps the reference after a load rejection, which leaves the unit 5% fast for ever. A real unit goes to speed-no-load,
and so does this one.

## Ratings

A default rating would have changed every user's records from per unit to kV, and would weigh a forgotten unit wrongly
without a word. So there is none, and a plant in which only some units have one is refused.

## Which machines an import takes

With GENROU, "every supported machine" would be 80 of Nordic 44 and 435 of ACTIVSg2000, which exceeds the limit of 99 units and
had given 25 before. Nearly all of the added ones are thermal. A GENROU with a steam or gas governor is therefore left out unless
it is selected, and both files give the same units as before.
