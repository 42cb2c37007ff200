"""What one mote needs of its processor and its heap."""
