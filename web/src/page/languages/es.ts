import type { Phrases } from "./en.ts";

export const es: Phrases = {
  name: "Español",
  direction: "ltr",
  language: "Idioma",
  exit: "Salir ya",
  hide: "Ocultar",
  show: "Mostrar",
  leave: "Cerrar",
  helpline: "Línea de ayuda de tu grupo:",
  noHelpline: "¿Corres peligro? Llama a emergencias.",
  offline: "Este dispositivo no tiene conexión. Revisa tu wifi o tus datos móviles.",
  cutOff: "La red no responde. Puede que tu conexión esté caída o bloqueada.",
  historyWarning: "El historial puede mostrar esta visita. Una ventana privada no lo guarda.",

  welcomeTitle: "Pregunta en privado.",
  welcomeLead:
    "Tu pregunta se cifra antes de salir de este dispositivo. Nadie más ve a la vez quién eres y qué preguntas.",
  pilotTitle: "Esto es solo un piloto.",
  pilotLead:
    "Participan muy pocos grupos para que tu pregunta sea privada. No preguntes nada que pueda ponerte en riesgo.",
  pilotWarning: "Esto es un piloto y no es privado.",
  oldFile:
    "Tu marcador o archivo está desactualizado. Muestra tu dirección de internet a un servidor que ya no es nuestro, aunque nunca tu pregunta. Pide uno nuevo a tu grupo y borra este.",
  websiteTitle: "Esto no funciona desde un sitio web.",
  websiteLead:
    "Abre el marcador o el archivo que te dio tu grupo. Nunca escribas tu código ni tu pregunta en un sitio web.",
  codeLabel: "El código de tu grupo",
  codeHint: "Te lo da tu grupo de apoyo. Tiene 20 o 40 letras y números.",
  enter: "Continuar",
  goBack: "Volver",
  checking: "Comprobando tu código…",

  composeTitle: "¿Qué quieres preguntar?",
  lettersLeft: "Caben unas {n} letras más.",
  outOfSight: "Solo contarán las últimas {n} letras, más o menos. El resto se ignorará.",
  unspelt: "Letras o signos que no se pueden leer y contarán como huecos: {n}.",
  follows: "Tus preguntas y respuestas anteriores van con esta.",
  followsPart: "Con esta solo se leerá el final de tus preguntas y respuestas anteriores.",
  followsNone: "Esta pregunta es demasiado larga para que se lean con ella las anteriores.",
  startAfresh: "No incluirlas",
  clearAll: "Borrar la conversación",
  options: "Más opciones",
  timeLabel: "Tardar más para ocultarme mejor",
  timeHint:
    "Una pregunta que pegues nada más llegar puede esperar hasta 150 segundos. También una para la que haya que pedir otro crédito. Si pregunta poca gente, la respuesta se muestra además despacio. Si lo desmarcas, no pasa ninguna de las dos cosas.",
  crowdLabel: "Esperar a que haya más gente",
  crowdHint: "Retener mi pregunta hasta que pueda ir en una tanda de {n} o más.",
  plainLabel: "Preferir palabras comunes",
  lengthLabel: "Largo de la respuesta",
  lengthShort: "Corta",
  lengthUsual: "Normal",
  seedLabel: "Número de repetición",
  seedHint: "Opcional. La misma pregunta con el mismo número da siempre la misma respuesta.",
  ask: "Preguntar",

  answerTitle: "Tu respuesta",
  youAsked: "Preguntaste:",
  inParts: "Recibirla por partes",
  shorter: "Más corta ({n}\u00a0% del largo)",
  sendNow: "Enviar ya",
  skipWait: "No esperar",
  goOn: "Seguir (un crédito más)",
  newCode: "Escribir otro código",
  retry: "Reintentar",
  stop: "Parar y borrar",
  stopOnly: "Parar",
  followUp: "Preguntar más",
  edit: "Editar",
  another: "Borrar",

  preparing: "Preparando…",
  sending: "Cifrando y enviando tu pregunta…",
  accepted: "Aceptada. Tu pregunta sale con la próxima tanda…",
  answering: "Respondiendo…",
  retrying: "La respuesta se interrumpió. Seguimos donde se quedó…",
  reconnecting: "Se perdió la conexión. Probando otro camino…",
  busy: "La red está ocupada. Nuevo intento en {n}\u00a0s.",
  waitingAfterDraw: "Tu pregunta sale en {n}\u00a0s. La espera hace difícil saber que es tuya.",
  waitingToGoOn: "La respuesta sigue en {n}\u00a0s. La espera hace difícil saber que es tuya.",
  sendNowRisk:
    "Si la envías ya, a quien espíe la red y además logre leer tu pregunta le será más fácil saber que es tuya.",
  showingSlowly: "Ya llegó toda la respuesta. Mostrarla despacio te oculta mejor: {n}\u00a0s más.",
  ended:
    "Listo. Esa es toda la respuesta. Deja la página abierta un momento, para ocultar su largo.",
  endedSlowly: "Listo. Esa es toda la respuesta. Quedarte {n}\u00a0s más te oculta mejor.",
  skipWaitRisk:
    "Si no esperas y cierras la página enseguida, es más fácil saber cuál fue tu pregunta.",
  waitingForCrowd: "Esperando a que pregunte más gente. Tu pregunta no se ha enviado.",
  waitingForCrowdToGoOn: "Esperando a que pregunte más gente para seguir con la respuesta.",
  offerParts:
    "La red va lenta ahora. La respuesta completa llegaría en {n} partes y podría tardar {m} minutos. Cuesta lo mismo.",
  offerRestInParts:
    "La red va lenta ahora. El resto llegaría en {n} partes y podría tardar {m} minutos. Cuesta lo mismo: un crédito más.",
  offerMoreParts:
    "La red va ahora más lenta. Lo que falta de la respuesta llegaría en {n} partes y podría tardar {m} minutos. Cuesta lo mismo.",
  comesInParts: "Esta respuesta llega en {n} partes. Todavía no ha terminado.",
  nextPart: "Pidiendo la siguiente parte…",
  unfinished: "Esto es solo el principio de la respuesta.",
  forgery:
    "Este dispositivo detectó que unos voluntarios cambiaban la respuesta, y no mostró ninguno de sus cambios. Puede que hayan leído tu pregunta. Avisa a tu grupo.",
  done: "Listo. Este dispositivo comprobó cada letra.",
  cut: "La respuesta llegó a su límite de largo antes de terminar. Seguir cuesta un crédito más. Este dispositivo comprobó cada letra.",

  noCode: "Escribe el código de tu grupo.",
  onlyCode: "Pega solo tu código, sin más palabras.",
  unknownCode: "No reconocemos ese código. Revísalo o pide uno nuevo a tu grupo.",
  revoked: "Tu código ya no funciona. Pide uno nuevo a tu grupo. Tu pregunta sigue aquí.",
  noQuestion: "Primero escribe tu pregunta.",
  longQuestion: "Tu pregunta es demasiado larga. Quítale unas {n} letras.",
  outgrown:
    "La red tiene un modelo nuevo, en el que cabe menos. Edita tu pregunta y vuelve a enviarla.",
  brokenSign: "Tu pregunta tiene un signo dañado, quizá medio emoji. Bórralo, por favor.",
  badSeed: "El número de repetición solo puede tener cifras.",
  noCredit:
    "Tu grupo se quedó sin crédito, o tu código llegó a su límite mensual. Avísale para que pueda añadir más.",
  creditInDoubt:
    "Puede que tu grupo se haya quedado sin crédito. Reintenta, y avísale si esto sigue.",
  stillBusy:
    "La red está demasiado ocupada. Inténtalo más tarde desde esta página, sin coste adicional.",
  longAnswer:
    "La red va demasiado lenta para una respuesta de este largo. Reintentar desde esta página no cuesta más.",
  noCrowd: "Ahora pregunta muy poca gente, así que tu pregunta no se envió.",
  noCrowdToGoOn: "Ahora pregunta muy poca gente, así que la respuesta no ha seguido.",
  unreachable:
    "No podemos conectar con la red. Revisa tu conexión y la fecha de tu dispositivo. Si están bien, avisa a tu grupo: puede que un servidor esté caído o que su certificado haya caducado.",
  noModel:
    "Este dispositivo no pudo descargar lo que necesita para comprobar la respuesta, así que tu pregunta no se envió. Inténtalo de nuevo y avisa a tu grupo si sigue pasando.",
  failed:
    "Lo sentimos, no se pudo terminar la respuesta. Inténtalo de nuevo para seguir donde se quedó.",
  paused:
    "La respuesta está en pausa. Deja esta página abierta y reintenta en {n}\u00a0s. Seguirá sin coste adicional.",
  pausedLong:
    "La respuesta está en pausa. Deja esta página abierta y reintenta en {n} minutos. Seguirá sin coste adicional.",
  pauseIsOver: "La respuesta está en pausa. Reintenta ahora y seguirá sin coste adicional.",
  outdated: "Esta página está desactualizada. Vuelve a abrirla, por favor.",
  importedModel:
    "Esta red usa un modelo demasiado grande para esta página, así que no puedes preguntar aquí. No se envió ni se cobró nada. Pregunta a tu grupo por el programa Blindpair para computadoras.",
  modelTooLarge:
    "Este dispositivo no podría comprobar las respuestas de esta red, así que no envía ninguna pregunta. Dile a tu grupo que el modelo es demasiado grande.",
  unsupported: "Este navegador no puede proteger tu pregunta aquí. Usa un navegador actualizado.",

  crowd:
    "Las preguntas salen ahora en tandas de unas {n}, contando los señuelos. Eso ayuda a ocultar la tuya.",
  crowdUnknown: "Comprobando cuánta gente pregunta…",
  alone:
    "Pregunta poca gente. Para ocultarte mejor, quédate unos minutos tras la respuesta, si es seguro.",
  noticeTitle: "Las respuestas no son consejos.",
  notice:
    "Esto es una demostración. Solo escribe cosas sin sentido, aunque las palabras parezcan reales. Si necesitas ayuda, habla con tu grupo.",

  seesTitle: "Quién puede ver qué",
  whoYouAre: "Quién eres",
  whatYouAsk: "Qué preguntas",
  sees: "Lo ve",
  hidden: "Oculto",
  device: "Este dispositivo",
  deviceDoes: "Cifra y descifra",
  issuer: "La ventanilla",
  issuerDoes: "Comprueba tu código",
  relay: "El repetidor",
  relayDoes: "Oculta tu dirección",
  gateway: "La pasarela",
  gatewayDoes: "Solo ve el largo",
  volunteer: "Cada voluntario",
  volunteerDoes: "Recibe trozos cifrados",

  limitsTitle: "De qué no puede protegerte",
  limitCollusion:
    "En tu pregunta trabajan cuatro voluntarios elegidos por sorteo. Si dos de ellos se aliaran en secreto, podrían leerla. También podrían leerla los grupos que resuelven disputas, si conspiraran. Para saber que es tuya, necesitarían además la ayuda del repetidor.",
  forgeryIsCaught:
    "No podrían cambiar la respuesta. Este dispositivo comprueba cada letra antes de mostrarla, y solo puede hacerlo porque el modelo es pequeño.",
  limitWatcher:
    "Quien vigile tu wifi puede saber que usas Blindpair, aunque no qué preguntas. Un programa espía, una extensión del navegador o una aplicación de teclado en este dispositivo podrían verlo todo. Si lo sospechas, usa otro dispositivo.",
  safetyTitle: "Salir con seguridad",
  exitHint:
    "Pulsa Salir ya, o tres veces la tecla Mayús (Shift). La página queda en blanco, lo olvida todo y abre Wikipedia.",
  hideHint:
    "Ocultar, o la tecla Esc, deja la página en blanco hasta que pulses Mostrar. También queda en blanco si cambias de ventana o no la tocas en dos minutos, salvo mientras llega una respuesta. Cualquiera puede pulsar Mostrar.",
  stayHint:
    "Si no corres peligro, deja esta página abierta y a la vista tres minutos después de preguntar. Así no se sabe cuándo terminó tu respuesta.",
  copyTitle: "Confiar en esta página",
  copyHint:
    "El marcador o el archivo de tu grupo comprueba esta página cada vez, antes de que escribas nada. Entra siempre desde ahí. Un sitio web que se parezca a esta página es falso y podría leer lo que escribes.",
  keepsNothing:
    "Esta página no guarda nada en tu dispositivo. Toma los créditos de tu grupo de dos en dos, desde que escribes el código. Los que no uses vuelven más tarde a los grupos.",
};
