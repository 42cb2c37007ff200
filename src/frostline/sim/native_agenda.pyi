from frostline.sim.agenda import Agenda as Agenda
