from frostline.coding.reference import mac as mac
