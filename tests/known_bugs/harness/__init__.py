"""Drivers that the scripts of the known bugs share."""
