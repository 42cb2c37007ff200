from frostline.testbed.agenda import Agenda as Agenda
