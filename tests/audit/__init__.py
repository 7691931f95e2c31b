"""An independent check of the eight promises. It uses only the program's documented interfaces."""
